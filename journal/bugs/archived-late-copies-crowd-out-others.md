# Late copies that were archived already kept a store from taking more

**Found by** a model's reading. It was not run on real processes.

**Cause.** A store remembers at most 65,536 late slots, which is 54 s of 400 channels with six tracks. It remembered each until `retention` had passed, which is longer than encoders keep what it refuses.

**Fix.** Once it is half full, it forgets a channel's oldest slots 30 s after the archives have them.

**Cost.** It then no longer votes on earlier slots. A copy of one that still turns up is chosen by its holder alone, and archived later.

**Test.** `TestABookIsBounded`
