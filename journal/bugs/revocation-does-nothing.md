# A revocation missed another letter case, a revoked console and a cut-off node

**Found by** a model-run test of roles.

**Cause.** Names were compared exactly, a refused console kept its last plan, and only members and a node's own group passed revocations on.

**Fix.** One function compares names. Such a console admits nobody. A node with no member asks other nodes for takedowns and revocations.

**Cost.** Eight calls every 2 s from such a node.

**Test.** `TestARevocationHoldsInAnyLetterCase`, `TestAnObserverWhoseOwnUserIsRevokedAdmitsNobody`, `TestATakedownAndARevocationGetThroughAnotherGroupsPackager`.
