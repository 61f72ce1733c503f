# Lowering a constant bitrate cost a slot at every site

**Found by** a model, in listing what [counting a stream's packets](feed-burst-inside-a-picture.md) costs.

**Cause.** The first interval at the lower rate has too few packets.

**Fix.** A shortfall that no counter bears out waits for the next interval. It is no loss if the rate stays down.

**Cost.** Units wait one more interval then, usually 20 to 40 ms.

**Tests.** `TestALoweredRateIsNoLoss`.
