# Nodes got secrets that they did not need, even after they had left the plan

**Found by** a model-run test of access, on real processes, and then by reading.

**How it showed.** A packager that had been removed was sent a key server's new token. An encoder or the source could fetch the passphrases of channels that it does not carry. A removed store could still read the whole plan, and a removed packager's fork became takedowns.

**Cause.** Every node follows the topology, so that it learns whether it is in the plan. Only other sites' inputs were hidden, and only from encoders. Stores were never refused, since one that is new cannot be told from one that has left.

**Fix.** One function screens every share. A node outside the plan gets no secret, and an encoder or the source only those of its own channels. No fork is taken from a node that was removed.
The topology records the stores that have left. Nodes refuse those, but for following the topology, exchanging members' reports and, while the log still lists one, handing it over.

**Cost.** If only encoders have a key server's latest token, `recover` cannot bring it back, and says so.

**Tests.** `TestANodeGetsOnlyTheSecretsThatItNeeds` and `TestAStoreThatHasLeftThePlanIsRefused`
