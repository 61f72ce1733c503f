# A track that trailed by more than 2.5 segments from its very start lost its first slots

A model-run test sent pictures 14 s after their sound, and the first four slots were gaps.

**Cause.** A track is waited for at its own pace, and has none until it has been heard.

**How it was closed.** The pictures are no longer lost: when they come they are kept as [late copies](../late-copies.md), which `clip` uses. Viewers get no gap if the encoder
[states its trail](trailing-track-starts-with-gaps.md).

**Tried.** An unheard track was owed for 30 segments, as long as any track may trail. On real processes, a channel whose pictures sent an init segment and nothing more then listed its sound after 60.1 s, against 5.2 s. That takes a channel off air to save a few slots, so it was not kept. An init segment is no sign of life either, since both tracks send one.

**Why the gap stays.** Take two runs with three healthy sites, whose encoders make no statements. In both, sound comes on time from slot N on. In the first, a track of pictures is dead. In the second, it trails by over three segments.

1. Until its first picture comes, every node has had the same input in both runs: the same init segments, open connections and sound. The track has no past to judge it by. So every node acts alike in both.
2. In the first run, promises 4 and 5 require slot N of that track to be listed as a gap within three segments of its end.
3. So it is listed as a gap in the second run too, before its pictures come, and promise 3 makes that final.

Between 2.5 and three segments lies only the time that a gap needs to be listed. The missing fact can come only from the encoder. One that [states what it owes](../../docs/formats.md) is waited for from its first slot.

**A second reading,** by a model that did not write the proof, finds that it holds. A run's name, a declared format and the other sites' statuses are the same in both runs, since none says when a picture will come.
It needs the track to trail at every site, and covers only the slots that fall due before its first picture.

**Cost.** None.

**Tests.** `TestATrackThatTrailsFromTheStartLeavesLateCopies`, and on real processes `TestGapsThatTimeWonAreWholeInClips`.
