# Synthetic encoders that stall together can all close one slot short

**Found by** the simulator, in 2 of 2,000 seeds of the scene "encoders stall while they owe". It was not tried on real processes.

**How it shows.** All three encoders stand still for about 13 s while their frames queue. As they come back, each uploads the same slot with frames missing, so it is a gap.
The stores do nothing wrong: no site has a complete copy.

**Cause.** It was the simulator's. The encoders' clocks were being slewed by 8%, but they were told in true time how long a frame had waited. After 14 s that put its arrival 1.2 s wrong.
A real host measures the wait by its wall clock, which Linux slews together with the monotonic one.

**Fix.** The simulator measures the wait by the encoder's own clock. The seeds and the judge are unchanged.

**Test.** `TestSyntheticEncodersThatStallTogetherLoseNoSlot`
