# `status --can-stop` passed just after another site's encoder had restarted

**Found by** the test of an upgrade, which restarts the encoders by themselves. All three went within a quarter of a second, and that slot was a gap.

**Cause.** A site counted as fed while its newest complete copy was under three segments old, even if the process that made it had gone.

**Fix.** A store's status says when an encoder last hung up. Its site counts again once it has delivered a slot that began after that. An outside encoder makes no progress reports, so its restart is [a bug of its own](can-stop-misses-an-outside-encoder.md).

**Test.** `TestAClusterWithAControlLogIsUpgradedNodeByNode`
