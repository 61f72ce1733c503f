# A signalled splice is taken for a loss if the picture before it exactly fills its last packet (open)

**Found by** the model that had the encoder [read such signals](feed-descriptor-makes-gaps.md), and shown in a unit test. It needs a picture that states no length, and then befalls one splice in 184. Every site loses the slots up to the next keyframe.

**Cause.** Only a length or stuffing shows that the picture has ended. Without them, the splicer may have cut it short.

**Not built.** Reading the picture to its last block, for which only HEVC has a reader here. Leaving it to ffmpeg was rejected, since that hides some damage, and a wrong picture is worse than a gap.

**Test.** `TestASignalledSpliceAfterAFullPacketIsNoLoss` is marked, for that one length in 184.
