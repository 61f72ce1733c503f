# Planning stores an hour ahead, or calling that off, stopped channels at once

A model-run fault test of the first release found it.

**Cause.** Stores gave up their seats, and packagers asked the future stores, as soon as the file was read.

**Fix.** Nothing happens until the voters decide a move, 3 s before it. See [benches.md](../benches.md).

**Cost.** Not measured.

**Test.** `TestPlanningStoresAndCallingThemOffChangesNoVoter`, `TestFreshnessTakesTwoMembersOfEveryVoterSetUpToAnOpenOne`
