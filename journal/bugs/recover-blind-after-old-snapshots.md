# `recover` rebuilt no log, and exited 0, after stores were restored from before the upgrade

**Found by** a model-run test of restores and rebuilds.

**How it showed.** The API answered 503, and a match stayed off air.

**Cause.** Two stores that awaited the import counted as a cluster that had never had a log.

**Fix.** They count so only if no node has a share and no archive an image. A restored store imports nothing by itself. `recover` fails unless the log has a quorum when it ends.

**Tests.** `TestALoneMemberHasAQuorumOnlyIfItCanCommit`.
