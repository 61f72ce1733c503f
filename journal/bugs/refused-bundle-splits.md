# Small live segments that one store had refused together went to the next in two requests

**Found by** a model repeating the packager's tests: one case failed 15 times in 300.

**Cause.** The first bundle to a store after a lull leaves at once. When a store refused a bundle, all its segments turned to the next store together, and the first left with
as many as the scheduler had let join it. Every viewer got the right bytes.

**Fix.** A bundle that a refused segment starts waits the usual 10 ms for the others. The unchanged test then passed 300 times.

**Cost.** Those 10 ms, for the segments that would have left first.

**Test.** `TestSmallLiveSegmentsShareARequest`
