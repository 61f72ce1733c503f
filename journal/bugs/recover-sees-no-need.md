# `recover` said that no store needed it while channels were off air

Model-run tests of the core and of the operator's tools found it, at a site with two stores of which one was gone.

**Cause.** A store stopped saying that it forgot once it had any one seat back. By the same mistake, a successor whose old store and one peer were
gone never asked for help.

**Fix.** A store says so while any channel waits for its earlier life's seat, or once it has asked a voter in reach for a seat for 30 s.

**Cost.** None.

**Test.** `TestAStoreAsksForRecoveryUntilItHasEveryMembershipBack`, `TestASuccessorThatNoTwoMembersCanMembershipAsksForRecovery`
