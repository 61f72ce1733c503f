# After a restart of everything, an encoder that came back first got its plan last

**Found by** the audit's check `avoidable-gap`. An encoder with no disk was started 2.7 s before any store answered, and ran 2 s after the stores did. Two that were started later ran sooner.

**Cause.** With no plan it borrows one from other nodes, and the pause between tries doubles up to 3 s, since each try asks every node.

**Fix.** It tries again at once when a member answers after none did. The slot that the audit flagged began within 0.3 s of the first store's start, so it may still be lost: no encoder without a disk can run before some node has a plan to lend.

**Test.** `TestANodeThatStartsFirstBorrowsAsSoonAsAMemberIsBack`.
