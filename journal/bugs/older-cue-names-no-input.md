# A cue that passed through a node of `1de96a6f` airs whichever input is on air (a limit)

**Found by** a model-run test of an upgrade on real processes. Breaks that the primary had announced before the upgrade was complete aired after a failover, once beside the backup's.

**Why no fix can exist.** That release sends and saves a cue without its input, and passes on none of the input that stands by. Take two runs in which it has heard the primary's cue, and the backup airs when that is due.
In one the backup carried the same break, and in the other it did not. No node has kept the difference, so dropping the cue would lose a break that the older release lists rightly.
A second reading, by a model that did not write this, found that it holds.

**What the product does.** It lists the break, as that release does. Only cues that are sent during the upgrade are affected.

**Test.** A case of `TestTheBreaksAreThoseOfTheInputOnAir`.
