# A route waited for a receiver that had said that it abstains

**Found by** the simulator, in seed 750001040025.

**Cause.** One site had spent its offer on a black copy, so the winner's receiver was the third, whose new disk could not vote in that slot. Both others waited for it, which on overloaded stores takes seconds.

**Fix.** A route ends when its receiver abstains, and a ballot begins.

**Test.** `TestARouteDoesNotWaitForAReceiverThatHasGivenTheSlotUp`.
