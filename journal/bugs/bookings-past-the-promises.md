# Stores were booked far past the load at which they keep the promises

**Found by** a model's reading of the [large runs](../friday-night.md) and the limits.

**Cause.** A store took new channels up to three quarters of its cores. But one that uses over half is late after a pause, and 417 channels on 4 cores were too many once a neighbour had died.
A disk needed room for two spans and two windows, though it takes [six spans](../room-to-finish-a-span.md) to be sure to empty again. A control member's work counted for nothing, and doubled its store's load at 10,000 channels.

**Fix.** A booking is refused if it would take a store past a third of its cores, or if the disk would hold under six spans. Mending may still use three quarters.
A member's store is charged 0.08 cores for each thousand channels of the cluster, in placing, mending and evening out. That figure is from those runs, which were not repeated.

**Cost.** The same machines admit under half as many channels. The manual's sizing was already stricter.

**Tests.** `TestAStoreIsBookedForAThirdOfItsCores`, `TestADiskMustHoldSixSpansHoweverShortTheRetention` and `TestAControlMembersStoreTakesFewerChannelsInALargeCluster`.
