# An encoder's work grew with its backlog

**Found by** a model's reading of the code. It was not seen on a cluster.

**Cause.** Every piece of kept input was gone through four times a second, again for each stretch, and at every tick while a push awaited its anchor. All that was under the encoder's one lock.

**Fix.** Each review takes the newest 32. All are gone through at 128 a second, and an index has their slots in between.

**Cost.** With an hour's backlog, a file that has aired is removed up to 14 s later. Work still grows with the number of stretches, and a replay goes through the pieces once as it starts.

**Test.** `TestABacklogTakesNoMoreWorkAsItGrows`.
