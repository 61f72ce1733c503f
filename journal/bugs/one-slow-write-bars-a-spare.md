# One slow write kept an idle store from ever taking channels

**Found by** a model-run test. A spare's syncs took 0.7 s as it started. A store died 40 s later, and its channel was still at two sites after 90 s.

**Cause.** A store reported how long its last write took, and an idle one writes no more.

**Fix.** A write counts for 5 s, which is too short to make a store sick by itself. The channel was then mended in 11 s.

**Cost.** None.

**Test.** `TestAnIdleStoreForgetsOneSlowWrite`.
