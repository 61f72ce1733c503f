# `apply` said "it was taken back" of a file that was in force

**Found by** a model-run test of the operator's tools. With a packager down, `apply` waits 4 s for it. An interrupt in that time, or 2.5 s of silence from the stores, made it report a failure, and the channel that the file ended did end.

**Cause.** Only the last survey counted, and silence in it counted as "no". The answers to the taking back were not read.

**Fix.** A node that has been seen to use the file stays so. After taking a file back, `apply` looks again, and says "taken back" only if stores at two sites agreed to that. Otherwise it says that the file may be in force.

**Cost.** Up to 1 s more, when it fails.

**Test.** [The control log](../plan-in-the-log.md) has since replaced this mechanism. The same fault is tried there by `TestAFileIsRefusedForGoodOrElseItsFateIsUnknown`.
