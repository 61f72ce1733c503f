# An archive that had run out of inodes could never delete again

**Found by** a model-run test of the host.

**Cause.** Retention wrote its mark before it deleted. A shorter retention must be recorded too, which no full disk allows.

**Fix.** If the mark fails, it deletes and then marks. `confirm --retention` on a full disk deletes until it can record. A retention that cannot be replaced
stays in force.

**Cost.** For a moment, deleted spans can look missing.

**Since then.** [The catalog](../archive-catalog.md) has replaced the notes and marks named here, and the tests show the same fault under it.

**Test.** `TestRetentionMakesRoomOnADiskThatTakesNotEvenItsMark`, `TestWithoutTheLogAllButExpiryGoesOnAndThenAFullArchiveDeletes`.
