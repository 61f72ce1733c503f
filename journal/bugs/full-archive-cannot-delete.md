# An archive that had run out of inodes could never delete again

**Found by** a model-run test of the host.

**Cause.** Retention wrote its mark before it deleted. A shorter retention must be recorded too, which no full disk allows.

**Fix.** If the mark fails, it deletes and then marks. `confirm --retention` on a full disk deletes until it can record. A retention that cannot be replaced
stays in force.

**Cost.** For a moment, deleted spans can look missing.

**Test.** `TestRetentionMakesRoomOnADiskThatTakesNotEvenItsMark`, `TestARetentionCanBeConfirmedOnAFullDisk`.
