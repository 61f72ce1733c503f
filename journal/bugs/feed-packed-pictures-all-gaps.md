# A whole feed with several pictures in each PES packet was all gaps

A model-run test of [an earlier fix](feed-repeated-loss-published.md) sent two pictures in each packet, with the first one's timestamps. Every slot was a gap. No release had this.

**Cause.** A packet was taken for one picture, so each step was twice what the headers stated.

**Fix.** The frames that start in a packet are counted, and a step is held against that many. Two fields count as one frame: a pair often shares a packet, and would otherwise excuse a missing frame.

**Cost.** One more search of each picture for start codes, not measured.

**Tests.** `TestTwoPicturesInAUnitAreNoHole`, `TestAUnitMayHoldSeveralPictures` and `TestFieldsAreCountedAndNotSlices`.
