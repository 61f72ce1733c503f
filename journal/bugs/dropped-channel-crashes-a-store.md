# A store crashed as a link returned, if it had dropped a channel meanwhile

**Found by** a model, in the logs of [a run on 73 machines](../groups-on-separate-machines.md#a-stall-that-the-move-did-not-cause). A store panicked 8 s after its site's cut had healed. `c35a30af` has the same code.

**Cause.** For each peer, a store keeps a line of the channels whose records it may have to send again. The line waits while the peer reads nothing, so through a whole cut.
A channel that was dropped meanwhile stayed in it, and its turn found no channel.

**Fix.** A channel that is dropped leaves every peer's line. The store's other queues were read for the same fault: visits are cancelled, and turns to fetch skip a range that is no longer open.

**Test.** `TestAChannelIsDroppedWhileItsRecordsWaitForAPeer` panics in the same place without the fix.
