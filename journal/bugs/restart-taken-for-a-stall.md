# An encoder's restart put a gap off for 3.5 s

**Found by** the simulator, in seed 770019444. Two healthy sites lacked a slot, and the third was in a crash loop.

**Cause.** After its own encoder has stalled, a store waits for the third site, whose encoder may be a moment behind. It took any silence for a stall, even one that began with the encoder's death.

**Fix.** It waits only if the encoder kept its connection, or comes back owing a slot that is overdue.

**Cost.** None.

**Test.** `TestAnEncodersRestartPutsNoGapOff`.
