# A blackout could not be ended by the times that had made it

**Found by** a model-run test of the API. A time inside a segment gave 404, and the zone `+0000` gave 400.

**Cause.** The call compared its times with those of the segments' boundaries, and queries had a stricter parser than bodies.

**Fix.** Times in a query are read and rounded as those in a body are.

**Test.** `TestABlackoutIsEndedByTheTimesThatMadeIt`
