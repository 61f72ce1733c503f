# By default, an outside encoder's track that trails from its start by over 2.5 segments begins with gaps

**Found by** a model-run test that sent pictures 14 s after their sound. Their first slots were gaps for viewers, though a track may trail by 30 segments.

**Cause.** A track is waited for at its own pace, and has none until it has been heard. Uploads alone [cannot tell it from a dead one](trailing-track-loses-first-slots.md). An operator may know how far it trails, and had no way to say so.

**Tried, and undone.** An unheard track was waited for as long as any may trail. A dead one then kept its channel off air for 60 s, against 5 s.

**A way round.** The encoder's address may have `?trails=14s`. Any track's upload states that for all of them, since the trailing one may send nothing until its first frame.

**Not chosen.** A key in the cluster file. The fact is one encoder's, and the file does not name outside encoders.

**Cost.** A dead track's gaps are listed later by the stated time.

**Closed** as a [stated bound](../../docs/promises.md#limits): a trail must be declared. `trails` has since [moved to the channel](../silent-encoders.md), so that a store knows it before any upload.

**Tests.** `TestATrackThatTrailsFromItsStartIsWaitedFor` and `TestAnUnstatedTrailCostsNoMoreSlotsThanItsLength`.
