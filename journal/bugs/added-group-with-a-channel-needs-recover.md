# A group that has a channel before its stores first start needs `recover` (open)

**Found by** the model that wrote `store --format-if-new`, and confirmed by a second. It concerns only stores that format themselves, as on Kubernetes.

**Cause.** An empty store counts as new only if the plan gives it no channel. Three that have never started therefore look like three lost volumes, and their channels stay off air. Nothing is lost.

**Not fixed.** Refusing the booking would break an `apply` that adds a group together with its channels. The control log should record each store's first start.

**Test.** `TestAStoreThatHasNeverStartedIsNewThoughItHasAChannel`.
