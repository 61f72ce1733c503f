# `recover` installed the plan of a cluster that had owned the archives before

**Found by** a model-run test of restores and rebuilds.

**How it showed.** Every channel and booking left the plan, and the former cluster's came in.

**Cause.** Images named no cluster, and the highest generation won.

**Fix.** An image names its cluster. `recover` passes over another's in an archive, and refuses one in `--image`. An image of `1de96a6f`, which names none, loses to a later one that does, and packagers set it aside.

**Cost.** A rebuild with a new authority can no longer use the old images.

**Tests.** `TestARecoveryPassesOverAFormerClustersImage` and `TestARecoveryRefusesAnotherClustersImage`.
