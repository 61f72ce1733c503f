# One bad byte in a channel's newest index stopped its recording, and filled the stores

**Found by** a model-run test that played an operator.

**Cause.** Recording resumed from that index, and waited for an operator.

**Fix.** It is rebuilt or copied, also if the disk cannot read it. If neither works, its span becomes a hole and recording goes on.

**Cost.** None known; not measured.

**Test.** `TestADamagedNewestIndexDoesNotStopARestart`, `TestAnUnreadableIndexOrObjectIsWrittenAgain`.
