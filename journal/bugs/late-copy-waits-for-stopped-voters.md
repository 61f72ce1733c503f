# A late copy reaches clips slowly if its gap's stores have been drained and stopped

**Found by** a model-run test on real processes.

**How it shows.** A channel moves to other stores, and the old ones are stopped. An encoder then resends the segment of a gap from before the move, and gets 200.
Clips keep the gap until the slot's `retention` and the copy's `wait_for_site` have passed. Only one store has the copy meanwhile. With the old stores running, it was in clips within 12 s.

**Cause.** Only a slot's own voters choose its late copy. A store that hears none of them offers its copy unvoted, and only after that wait.

**Not chosen,** and neither was built:

- To offer it at once. The old voters may only be cut off, and may have chosen another copy. Regions could then keep different ones.
- To let the new stores vote. They must first learn the old stores' votes, and a record of that handover is a new stored format.

**Closed** since [late copies need no vote](../late-copies-without-a-vote.md). Regions keep every site's, so there is nothing to agree on.

**Test.** `TestALateCopyIsOfferedAtOnceThoughItsGapsVotersHaveBeenReplaced`
