# A clip across a replaced ladder lost most of its pictures

**Found by** a model-run test of the archive. It had 2 s of 14.

**Cause.** The default was the video of the highest bandwidth, however little of the range it covered.

**Fix.** If no video lasts from the range's first pictures to its last, the longest is taken. The rest is reported as a gap.

**Cost.** One more playlist is read, and all of the videos' if the best starts or ends in a gap.

**Test.** `TestAClipAcrossAReplacedLadderHasTheVideoThatLastsLongest`
