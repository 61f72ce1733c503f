# On a channel with a feed, subtitles were lost unless one fragment covered the slot

**Found by** a model-run test of feeds on real processes. Every upload got 200.

**Cause.** All uploads to such a channel were taken for those of Lockstep's encoder, which sends each slot whole. It makes no subtitles.

**Fix.** Uploads to its text tracks are an outside encoder's.

**Cost.** None.

**Tests.** `TestSubtitlesBesideAFeedMayComeInPieces`.
