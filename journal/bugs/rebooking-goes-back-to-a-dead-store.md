# A booking that was deleted and made again went back to its dead store

**Found by** a model-run test, in which it got 409 or stalled for 23 s. A unit test then showed the placement.

**Cause.** Under one fingerprint a booking [may come back only to the stores that it had](cancelled-match-cannot-be-rebooked.md), since those may have missed its deletion.

**Fix.** If one of those is unwell and its site has a store that is well, the plan counts `rebooked` up. Nodes then take the booking for a new channel, exactly as if its start had moved, and it is placed afresh.

**Cost.** That of any moved start: two old stores that are only cut off may air the old booking.

**Test.** `TestABookingThatIsMadeAgainLeavesItsDeadStores`.
