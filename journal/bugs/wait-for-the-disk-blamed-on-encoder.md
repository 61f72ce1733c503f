# An upload that waited for a hung disk was refused as stalled

**Found by** a failure of `TestAStoreWhoseDiskHangsLends` on overloaded cores, whose log said "the upload stalled".

**Cause.** A request's deadline ran on while the store itself waited 20 s for a sync. The next read then failed, and the encoder got 408 in place of the disk's 503.

**Fix.** Time spent in the store moves the deadline. `TestAWaitForTheDiskIsNotBlamedOnTheEncoder` fails without that.

**The test's own failure** came earlier. It moved the source a slot ahead, which left the other sites 2.75 s until their last deadline, and a stuck store lends only after 2 s. In that run the steps between took 0.55 s of the rest.
The log does not show the gap, so this is by arithmetic. The test now holds the source's time still, and gives the other sites short copies.
