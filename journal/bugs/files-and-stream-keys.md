# A file with pushes could not be edited, and `--force` brought back a rotated stream key

**Found by** a model tester, on real processes.

**How it showed.** An edit of a pushed `feed` was refused as changed by the API, which nobody had used. `--force` was refused while an event was on air, and otherwise put back a key that had been rotated.
`place FILE` also wrote a private cluster file's secrets into a copy that anyone could read.

**Cause.** The merge took `feed` as one value, though the cluster writes its `key`. Force restored `start_with_push`, which the cluster takes out at the start.

**Fix.** A stream key is merged apart from its feed, and stays as the plan has it unless the operator edits it. Force leaves `start_with_push`. The copy that `place` writes has its original's mode.

**Cost.** A file that is applied with no base cannot go back to a key that the channel has had. The API can.

**Tests.** `TestAFileLeavesAStreamKeyToTheClusterUnlessItEditsThat`, `TestForceLeavesAnEventThatHasStarted` and `TestPlaceWritesItsCopyAsPrivatelyAsTheFile`.
