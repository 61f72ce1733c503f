# An outside encoder's track that trails from its start by over 2.5 segments begins with gaps (open)

**Found by** a model-run test that sent pictures 14 s after their sound. Their first slots were gaps for viewers, though a track may trail by 30 segments. The pictures are [kept as late copies](trailing-track-loses-first-slots.md).

**Cause.** A track is waited for at its own pace, and has none until it has been heard.

**Tried, and undone.** An unheard track was waited for as long as any may trail. A dead one then kept its channel off air for 60 s, against 5 s.

**Why it is open.** That entry shows that uploads alone cannot tell such a track from a dead one. But an operator may know how far it trails, and has no way to say so. That has not been built.

**Test.** `TestATrackThatTrailsFromItsStartIsWaitedFor` is marked. It fails all the same if more slots are given up than the track trails by.
