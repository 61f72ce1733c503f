# A store behind a queue on its own link had channels moved off its sound peers

**Found by** a model's second reading of [the move off lagging stores](../moving-off-lagging-stores.md), and shown in the simulator. It was not tried on real processes. No release had it.

**How it showed.** All that two sites sent to the third was delayed by 1.3 s, with every site up. The store there named stores of the other sites as behind, and the leader made three moves, though no store lacked time.

**Cause.** A peer counts as lagging if its echo is old, and a queue on this store's own link makes every echo old. The store then took it that neither peer could stand in for the other, and that slots of which it had yet to hear were late.
The leader acts on one store's word. Such a queue is rightly no part of how far the store itself is behind, so that did not excuse its peers.

**Fix.** A store names neither of a slot's other voters if both answer late and both say that they keep up.

**What is left.** While a site is away, a queue on the one link that is left still has each end name the other, and a move does not shorten it.

**Test.** `TestAStoreBehindAQueueMovesNoChannelOffItsPeers`.

A second reading adds that two peers which are both late for a reason that they do not count, such as queues on their own way out, are not named either.
