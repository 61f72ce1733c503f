# Round trips of over half a segment make avoidable gaps (open)

**Found by** a model, in [a throwaway scene](../seen-and-not-traced.md#seen-while-checkpoints-and-pushes-were-tried) of the simulator. The manual had called long round trips and segments of under 1 s untested, and nothing refuses them.

**How it shows.** With 2 s segments and one site fed, the other two vote for a gap though the first had a copy in time. Of four seeds, none did at a round trip of 0.9 s, two at 1.2 s and three at 1.8 s.
At 2 s and over, the judge found none. Short segments were not tried, nor real processes.

**Cause.** It was not traced to a rule. A fetch takes an offer and a round trip, and a slot's deadline does not grow with either.

**Test.** `TestTheOnlyCopyIsFetchedOverLongRoundTrips` is marked.
