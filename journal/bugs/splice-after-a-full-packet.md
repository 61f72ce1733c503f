# A signalled splice is taken for a loss if the picture before it exactly fills its last packet (open)

**Found by** the model that had the encoder [read such signals](feed-descriptor-makes-gaps.md), and shown in a unit test. It needs a picture that states no length, and then befalls one splice in 184. Every site loses the slots up to the next keyframe.

**Cause.** Only a length, stuffing, a `splice_countdown` of zero or an end-of-sequence code shows that the picture has ended. Without them, the splicer may have cut it short.
The next unit's timestamps and picture order show only that no whole picture is missing. The discontinuity flag says nothing of what came before it, and any byte but zero can end a slice.

**Not built.** Reading the picture to its last block, for which only HEVC has a reader here. Or decoding its group twice, with zeros and with ones after the picture, since a whole one is the same both ways.
Either would tell the two cases apart, so this is no bound.

**Tried.** Leaving it to ffmpeg, with the encoder's checks for damage. Pictures were cut short by one to six packets, 54 times in each of four encodings. It saw every cut in MPEG-2 and in H.264 with one slice, but missed one in H.264 with four.
A wrong picture is worse than a gap, so that was rejected.

**What is kept.** The input of those slots is now [left in files](../feed-on-disk.md) that `status` names, so viewers get an avoidable gap and no media is lost. A counter that restarts with no signal has the same gap.

**Test.** `TestASignalledSpliceAfterAFullPacketIsNoLoss` is marked, for that one length in 184.
