# A booking that was deleted and made again went back to its dead store

**Found by** a model-run test, in which it got 409 or stalled for 23 s. A unit test then showed the placement.

**Cause.** Under one fingerprint a booking [may come back only to the stores that it had](cancelled-match-cannot-be-rebooked.md), since those may have missed its deletion.

**Fix.** If one of those is unwell and its site has a store that is well, the plan counts `rebooked` up. Nodes then take the booking for a new channel, exactly as if its start had moved, and it is placed afresh.

**A wrong first try** did so with two stores away as well. On real processes, two that were only cut off aired the old booking through a packager on their side. All 4 slots that were compared had two outcomes, and `status` then called the channel halted.
A moved `start` did the same on `c35a30af`, whose manual advised it.

**So** a booking goes to other stores [only once two of its earlier ones have given it up](cut-as-a-booking-changes-stores.md), and otherwise gets 409. An operator who knows them to be dead deletes it and releases one.

**Tests.** `TestABookingThatIsMadeAgainLeavesItsDeadStore`, `TestAMatchDoesNotLeaveTwoStoresThatMayAirIt` and `TestAMatchLeavesTwoStoresThatAnOperatorCallsDead`.
