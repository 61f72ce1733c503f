# A cache could answer a reload of a part with a playlist that was a second old

**Found by** reading, when the promises were compared with those of 01d3ce3.

**Cause.** The answer to a reload of the newest part had `max-age=1`, and a newer part comes sooner than that. A player that asks for an older part than the last that it has seen may go back. The shipped nginx file is not affected.

**Tried.** `max-age=1` only if the lease lasts a second from the request's arrival, which is the most that RFC 9111's count of age allows. With half-second parts, on real processes, a cache could then share 1 of 18 reloads, against 18 of 18.
An ordinary CDN would send every low-latency viewer's reloads to the packagers, so it was undone.

**Why no header gives both.** Take two runs in which a cache gets the same reload of part N just after N+1 is published. In one the player lacks N, and in the other it has seen N+1 in another region. The requests are equal, so a cache that
reuses its answer sends the second player back. The answer must therefore expire within a part, but HTTP's lifetimes are whole seconds. `Expires` can name the next whole second, which helps at most one part in each. A second reading, by a model that did not write the argument, found that it holds for as long as caches are to share these answers.

Sharing only the answers to requests that were held does not help, since a cache gives that answer to later requests too.

**Fix.** It was first accepted as a limit, since HLS has a player ask for the part after the last that it has seen. But `no-cache` is right in both runs, so the fault can be avoided, and promise 3 comes before the saving.
The exception for parts is deleted. Their reloads now go by the rule for any other: `max-age=1` only if the lease outlasts it.

**Cost.** With parts of a second or less, an ordinary CDN sends every viewer's reloads to the packagers, as the shipped nginx file always did. The manual tells an operator who prefers the sharing how to get it from the CDN, and at what price.

**Tests.** `TestNoCacheKeepsAReloadOfPartsPastItsLease` and `TestACacheMayShareAReloadOfAPartThatStaysTheNewestForASecond`.
