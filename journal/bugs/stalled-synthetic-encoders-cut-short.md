# Synthetic encoders that stall together can all close one slot short (open)

**Found by** the simulator, in 2 of 2,000 seeds of the scene "encoders stall while they owe". It was not tried on real processes.

**How it shows.** All three encoders stand still for about 13 s while their frames queue. As they come back, each uploads the same slot with frames missing, so it is a gap.
The stores do nothing wrong: no site has a complete copy.

**Cause.** Not traced. In one of the seeds, two encoders had just taken the source to have jumped back by 1.1 s. Both seeds have busy processors.

**Test.** `TestSyntheticEncodersThatStallTogetherLoseNoSlot` is marked.
