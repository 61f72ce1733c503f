# A channel's first slot could air a worse copy than another site had

**Found by** the simulator, in one of [about 40,000 fresh seeds](../everything-run-again.md#the-simulator). It was not tried on real processes.

**How it showed.** In the first slot of a channel that was just added, one site's copy was damaged, the second's was partly black, and the third's was good. The second voted for the damaged one 46 ms after it was complete.
The stores should have [waited for up to a segment](../../docs/best-copy.md#how-long-the-stores-wait).

**Cause.** A store waits for a site's evidence only if that site's status says that it has input. An encoder that uploads whole segments shows that only as its first one ends, so the status was still "no input".
The first slot after a break in every site's input had the same fault.

**Fix.** If no site has stated evidence of the slot before, every site that is expected counts as having input, until the slot's deadline. That narrows the rule that a site with no input is not waited for. New voters already had such an exception.

**Cost.** If one site's encoder is dead just then, that one slot waits for up to a segment.

**Test.** `TestTheBestCopyOfAChannelsFirstSlotAirs` and `TestTheFirstSlotAfterABreakInEveryInputWaitsForEachSitesEvidence` both fail without the fix.
