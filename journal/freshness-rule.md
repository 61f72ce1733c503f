# When a packager may answer

[leases.md](leases.md) has the measurements of the question against leases. This is about the rule itself.

The starting design has a packager ask two sites for the highest slot that they have voted on, and wait until its edge
reaches the larger. Audio ends a slot first, so that holds every request from the first audio vote until the slowest
video track is decided, and for a slot that needs a repair that is most of a second.

A newer edge needs a higher slot decided on *every* track. So it is enough that on any *one* track two sites have no
vote above our edge. Answers carry a figure for each track, and the packager takes the best track's second-best site.

An answer carries two leases, for this slot and the next. With one, the lease would run out just before each slot ends,
and the blocking reloads that the new slot releases, which are most of the traffic, would all wait for a round trip.

A lease is granted by the store's view of the source's time, which can be wrong. So none is granted on a slot that any
site has already spoken of. A site whose clock is behind can then hold a slot up for one lease, not for ever.
