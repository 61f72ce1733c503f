# Stores did not follow a source that jumped back to expired slots, and made gaps of slots to come

**Found by** the simulator, in 1 of 100,000 fresh seeds (3100080288). It has not been shown on real processes.

**How it showed.** The source jumped back by 15 s, with a retention of 6 s and encoders that make no statements. The stores kept the old time, and decided gaps
for slots that were still 13 s off. The first guess, that a slot under way at the jump came round again, was wrong.

**Cause.** An upload of an expired slot did not count as input. The adapter needs a few uploads to believe a jump, and by then each store took itself for one with no input.
It followed its peers, which had the old time too, and from then on ignored its feeder's.

**Fix.** Any upload of pictures or sound that the store accepts is input, whether or not it needs the bytes.

**Cost.** A site whose input is later than the whole `retention` now keeps its own late time, as one that is less late always did. It is no healthy site, so publishing trails with it while another is down:
by 20 to 27 s in a model-run test with an input 35 s late.

**Tests.** `TestASiteWhoseInputGoesBackToExpiredSlotsStillHasInput`, and `TestASlotThatTheSourceJumpsBackOverIsNoGap`, which plays that seed.
