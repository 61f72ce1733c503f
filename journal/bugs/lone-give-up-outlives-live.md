# One store's giving up on a live slot made it a gap once it was old

**Found by** the simulator's seed 13000008050.

**Cause.** Two stores gave a live slot up while its only holder was down, and one crashed before the gap was decided. When it came back the slot was old, so the holder should have been waited for.
But the other still said that it had given up, and of an old slot that is taken to mean that it saw a drop-out.

**Fix.** A store takes its word back when its own reason has lapsed, unless the other has given up too.

**What failed.** It first did so after the same 2 s that the other store waits before it follows, which was a race. The same seed showed that once its timing had shifted. It now takes 1.5 s.

**Tests.** `TestASlotThatWasGivenUpWhileLiveIsWaitedForOnceItIsOld`, `TestALoneSiteTakesBackGivingUpOnceTheSlotIsOldUnlessItWaitedOnlyForRoom`
