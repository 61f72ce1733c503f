# In a feed of varying rate, a burst of loss inside one picture could go unseen, and the ruined pictures were published

**Found by** a model-run test of real feeds. One site lost 16 datagrams inside an HEVC keyframe, and its slot was published with 44 bad pictures of 50, in place of two good copies.

**Cause.** A burst that takes a multiple of 16 of a picture's packets, and none of any other stream that is read, leaves the counters and the timestamps in order. The design trusted the
decoder to find it. ffmpeg's HEVC decoder missed 12 such bursts of 12, and its H.264 decoder 2 of 12.

**Fixed for feeds that are stuffed to a constant rate.** The number of packets between two clock references then follows from their times. Once a rate has been kept for 10 s, units are held
until the next reference, and dropped as lost if it comes with 16 packets too few. Marking the slot afterwards was considered, but ffmpeg can finish a slot within one interval.

The first version trusted a rate after 16 intervals, and again after every shortfall. A second test filtered a sparse programme out of a feed and left its null packets, and
every slot became a gap. Now a shortfall that no counter bears out makes the stream keep its rate for twice as long before it is counted again.

**Fixed for SRT, and for a full socket.** SRT's sequence numbers show what it gave up, and Linux counts what it drops at a socket. If 16 packets or more may have gone,
the input puts bytes that are no packet in their place, which the demuxer takes for a loss on every stream.

**Fixed for HEVC.** `media/hevc` reads the syntax of each slice, with no samples, before ffmpeg may decode it. An arithmetic code that has lost its
place does not stop at both the last block and the last bit. A failure ends the run, as a frame that does not decode does. Stricter `-err_detect` flags were tried first:
ffmpeg 5.1 missed 42 bursts of 50 without them, and 43 with them. On a real cluster, with two such bursts at every site within one window, the build before listed every slot, and this one lists two gaps.

The reader passed every picture of 24 streams from x265, the reference encoder and public samples. It refused all but two of over 700 pieces cut from them,
and those two were in the one stream that has filler. No hardware encoder was tried, nor were long-term references or explicit scaling lists.
4:4:4 was added later, and tried on five streams from x265. Its profiles allow tools that change the syntax, so it is read only if its sequence parameters end with no extension.
So that a feed which it misreads does not become gaps, a failure counts only while the feed has had eight whole groups of pictures for each failed one before, and one more.

**A site alone can still miss these,** at a varying rate over plain UDP, and in the 10 s after a start or a loss at a constant one:

- H.264, which rests on ffmpeg. It missed none of 100 bursts in a second trial, and none of 50 in MPEG-2. A reader like HEVC's would need both entropy codes and interlaced macroblocks.
- HEVC with an extension to its parameters, its first group after an encoder starts, and a feed that fails more than one group in nine. In the last two, a damaged slice looks
  the same as one that its encoder pads, and refusing those would make gaps of a feed that plays.

**Closed by [comparing the sites](../best-copy.md).** Each states the size and a fingerprint of the bytes that a slot is decoded from, back to the keyframe before it. A copy with a piece missing
loses to two that agree, and to one that is larger, whatever the codec or the rate.

**The limit** is a burst that is the same at every site that has the slot. Take a feed whose encoder wrote a slice with just those bytes, and one that lost the rest ahead of the paths' fork.
Every node gets the same bytes at the same times in both. The first must be published, so the second is. The same burst at two sites wins too: to the stores, the third is then a site with another stream.
A second model checked this. It holds where what is left is a valid slice. Where it is not, a stricter reader than ffmpeg's could tell, but only to make a gap of damage that no site can mend.

**Cost.** A feed of constant rate is delayed by up to one interval, usually 20 to 40 ms. A filter's first shortfall is the same bytes as a loss, and is taken for one if they come over 10 s apart. [A lowered rate](lowered-bitrate-taken-for-loss.md) no longer is.
Reading HEVC takes a core for each 55 Mbit/s, beside ffmpeg. A known burst now cuts the run even if it took only another programme's packets.

**Tests.** `TestAStreamThatKeepsFallingShortWithNoCounterSkippingIsNotCounted`, `TestABurstThatSRTGaveUpInsideAPictureIsALoss`, `TestDatagramsThatAFullSocketDroppedAreCounted`,
`TestAnHEVCPictureWithAPieceMissingIncompletesItsSlotAtAnyRate`, `TestOnlyAFeedThatUsuallyReadsWholeIsHeldToIt`, and `TestABurstInsideAPictureIsNeverPassedOn`.
`TestDamageThatOneSiteCannotTellLosesToAWholeFeed` has the picture that the check passes, and `TestTheBestCopyGoesOnAir` has unseen damage with real ffmpeg.
