# One `apply` undid the next, and a file that was "taken back" came into force

**Found by** a model-run test of the operator's tools.

**How it showed.** Of several applies in a row, some failed and blamed stores that were running. A file of which `apply` said that it was taken back later ended a channel.

**Cause.** Each store accepted a file by itself, and the command withdrew one by offering the file before. Nothing ordered those offers.

**Fix.** A change is one entry in [the control log](../plan-in-the-log.md). It is committed, refused or unknown, and is never taken back.

**Test.** `TestAppliesInARowStandAndARefusedOneNeverComesIntoForce`, `TestAppliesInARowAllStand`, `TestAFileIsRefusedForGoodOrElseItsFateIsUnknown`
