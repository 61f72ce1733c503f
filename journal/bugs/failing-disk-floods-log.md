# A media disk that refused writes logged the same error every second

**Found by** a model-run test on real processes, with a read-only folder.

**Cause.** The writer logged each failed attempt.

**Fix.** It logs once in 10 s, with a count, as the store's other complaints do. The level is now a warning.

**Test.** `TestADiskThatKeepsFailingIsNotLoggedAtEveryAttempt`.
