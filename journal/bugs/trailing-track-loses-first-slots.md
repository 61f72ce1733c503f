# A track that trails by more than 2.5 segments from its very start loses its first slots (open)

A model-run test sent pictures 14 s after their sound, and the first four slots were gaps.

**Cause.** A track is waited for at its own pace, and has none until it has been heard.

**Fix.** None. Until then it cannot be told from a dead one, and waiting a minute for that would hold the other tracks up.

**Tried.** An unheard track was owed for 30 segments, as long as any track may trail. On real processes, a channel whose pictures sent an init segment and nothing more then listed its sound after 60.1 s, against 5.2 s. That takes a channel off air to save a few slots, so it was not kept. An init segment is no sign of life either, since both tracks send one.

No other rule can do better. Until the first picture comes, every site has had the same uploads whether the pictures trail or are dead. A dead track's gap is listed after 5.2 s, and is final.
So pictures that come later are saved only if every dead track's gap waits as long.

**Cost.** None.

**Test.** `TestATrackThatTrailsFromTheStartIsOwed`
