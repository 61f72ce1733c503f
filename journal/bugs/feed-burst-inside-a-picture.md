# In a feed of varying rate, a burst of loss inside one picture can go unseen, and the ruined pictures are published (open)

**Found by** a model-run test of real feeds. One site lost 16 datagrams inside an HEVC keyframe, and its slot was published with 44 bad pictures of 50, in place of two good copies.

**Cause.** A burst that takes a multiple of 16 of a picture's packets, and none of any other stream that is read, leaves the counters and the timestamps in order. The design trusted the
decoder to find it. ffmpeg's HEVC decoder missed 12 such bursts of 12, and its H.264 decoder 2 of 12.

**Fixed for feeds that are stuffed to a constant rate.** The number of packets between two clock references then follows from their times. Once a rate has been kept for 10 s, units are held
until the next reference, and dropped as lost if it comes with 16 packets too few. Marking the slot afterwards was considered, but ffmpeg can finish a slot within one interval.

The first version trusted a rate after 16 intervals, and again after every shortfall. A second test filtered a sparse programme out of a feed and left its null packets, and
every slot became a gap. Now a shortfall that no counter bears out makes the stream keep its rate for twice as long before it is counted again.

**Open for a varying rate,** and in the 10 s after a start or a loss. There the packets of a picture have no stated length, no sum and no expected number, so what is left is a valid stream with other bytes in it.
Only a full parse of the slices could tell, or a hash that the sender adds, which ffmpeg is already told to check. What has not been tried: SRT's own sequence numbers, and the
kernel's count of datagrams dropped at the socket. Neither covers plain UDP lost on the way.

**Cost.** A feed of constant rate is delayed by up to one interval, usually 20 to 40 ms. A sender that lowers its constant rate while running looks like a loss at every site. So does a filter's first shortfall, if they come over 10 s apart.

**Tests.** `TestAStreamThatKeepsFallingShortWithNoCounterSkippingIsNotCounted`, and `TestABurstInsideAPictureIsNeverPassedOn`, whose case of a varying rate is marked as expected to fail.
