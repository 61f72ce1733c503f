# After a rebuild from archives, packagers and encoders never took another cluster file

A model-run test of the operator's tools found it. An added channel answered 503.

**Cause.** The new stores counted files from 1 again, and the other nodes ignored any number below their own.

**Fix.** Nodes tell the stores their number, and the next file is numbered above it.

**Cost.** One parameter in a request.

**Test.** [The control log](../plan-in-the-log.md) has since replaced this mechanism. The same fault is tried there by `TestEveryPlanAfterARecoveryOutranksThoseThatItLost`.
