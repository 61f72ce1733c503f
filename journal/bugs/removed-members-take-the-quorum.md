# Removing the members' stores as the manual says left the control log with no quorum

**Found by** a model-run test of restores and rebuilds.

**How it showed.** The stores were stopped a second after `apply` had exited 0. Changes still failed 75 s later.

**Cause.** The answer came when the plan named the new members, about 3 s before they voted. Nothing checked that they ran at all.

**Fix.** A change of the members or their addresses is refused unless two of the new ones answer. The call, and any repeat of it, succeeds only once those are a quorum by themselves.

**Cost.** To replace the members of two sites in one change, the new stores must be started first.

**Tests.** `TestEarlierMembersCanBeStoppedOnceTheLogIsHandedOver` and `TestAChangeThatWouldLeaveMostMembersOutOfReachIsRefused`.
