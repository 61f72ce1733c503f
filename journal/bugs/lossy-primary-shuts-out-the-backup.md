# A primary that kept losing packets made gaps beside a whole backup

**Found by** a model-run test of feeds on real processes. After two filled slots, all were gaps. A primary that lacked a track's sound did the same to that track.

**Cause.** Only silence counted as failure. And the backup empties its delay line to fill a slot, so at the next loss it had no keyframe to start from.

**Fix.** An input that fills keeps what it has handled, and starts again from that. An input that has kept losing packets or lacked a track for over two segments is *faulty*. The voters leave one that is faulty at every site for one that is whole, and return only after the usual wait with no fault.

**Cost.** Up to 12 s more of the feed in memory, around a fill. A track that the primary lacks needed [another fix](lacking-track-waits-for-the-switch.md). Losses of the input that stands by are noticed 12 s late.

**Tests.** `TestTheBackupCoversAPrimaryThatKeepsLosingPictures` and `TestTheBackupTakesOverFromAPrimaryThatLacksATrack`.
