# A cache may answer a reload of a part with a playlist that is a second old (open)

**Found by** reading, when the promises were compared with those of 01d3ce3.

**Cause.** The answer to a reload of the newest part has `max-age=1`, and a newer part comes sooner than that. A player that asks again for a part that it has seen listed may go back.

**Not fixed.** With `no-cache`, an ordinary CDN sends every low-latency viewer's reloads to the packagers. `max-age` has no unit under a second, and nor have `Expires` and `Age`. A cache gets the same request from a player that lacks the part and from one that is past it. The shipped nginx file is not affected.

**Test.** `TestNoCacheKeepsAReloadOfPartsPastItsLease`
