# A packager called a segment lost that two regions held

**Found by** a model tester, who stalled a packager's link to the stores while the other regions recorded the span.

**Cause.** It asked the regions and then the stores. A segment goes from the stores to the regions, so that order can miss it in both.

**Fix.** If the stores had the slot when the regions were asked, and then do not give it, the regions are asked again.

**Cost.** One more request to each region for a segment that really is lost.

**Test.** `TestASegmentOnItsWayFromTheStoresToTheRegionsIsNotMissed`
