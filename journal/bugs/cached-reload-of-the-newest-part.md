# A cache may answer a reload of a part with a playlist that is a second old (a limit)

**Found by** reading, when the promises were compared with those of 01d3ce3.

**Cause.** The answer to a reload of the newest part has `max-age=1`, and a newer part comes sooner than that. A player that asks for an older part than the last that it has seen may go back. The shipped nginx file is not affected.

**Tried.** `max-age=1` only if the lease lasts a second from the request's arrival, which is the most that RFC 9111's count of age allows. With half-second parts, on real processes, a cache could then share 1 of 18 reloads, against 18 of 18.
An ordinary CDN would send every low-latency viewer's reloads to the packagers, so it was undone.

**Why no header gives both.** Take two runs in which a cache gets the same reload of part N just after N+1 is published. In one the player lacks N, and in the other it has seen N+1 in another region. The requests are equal, so a cache that
reuses its answer sends the second player back. The answer must therefore expire within a part, but HTTP's lifetimes are whole seconds. `Expires` can name the next whole second, which helps at most one part in each. A second reading, by a model that did not write the argument, found that it holds for as long as caches are to share these answers.

**Accepted.** Sharing is kept, since without it a CDN sends every low-latency viewer's reloads to the packagers. HLS has a player ask for the part after the last that it has seen, and any answer to that moves it forward.
Only a client that asks for an older part can go back, by at most a second, and not behind the shipped nginx file.

**Tests.** `TestACacheKeepsOnlyTheReloadThatNamesTheNewestPart` and `TestACacheMayShareAReloadThatNamesAPart`.
