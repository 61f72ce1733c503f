# A larger `store.disk` makes `helm upgrade` fail (open)

**Found by** a model tester, on a real API server.

**Cause.** The size is in a StatefulSet's `volumeClaimTemplates`, which cannot change.

**Not tried.** The chart could make the claims itself. It would have to adopt those of running clusters.

**Test.** `TestHelmUpgradesTheChartsDisksAndPorts` is marked.
