# A live slot that only a restarting site had became a gap while there was still time

**Found by** model-run drills in which one store is killed every 2.8 s while the other two sites lose frames. Four at once on four busy cores lost nothing. Six at once lost 14 to 35% of their slots.

**Cause.** Two sites that count themselves well gave the third until 4 s past the slot's end, though promise 5 allows more.
A build that logs each step traced 31 lost slots, in eight such drills on two busy cores. The store lived 1.8 s each time, and spent most of that starting and connecting.
For 18 of the slots it had not stored the copy by the deadline. In 8 it was in reach in the fifth second.

**Fix.** A site that outlived the slot, has not said "no copy", and is away or starting at the deadline, is waited for until `GapTime` before the slot is three segments late: 4.75 s past its end,
with segments of 2 s, and [no further past the deadline](reprieve-makes-gap-late.md) with longer ones. Its bytes then have until 5 s, however late it offers them, so that a return at the last moment cannot make the gap late.

In a drill of three channels, the only site with a slot had its store killed 0.4 s after the slot's end, for 3.7 s, three times. `8ce0a54` listed 54 gaps, and the fix none, in one run each.
When no site had the slot and the store stayed away, the gaps were listed after 5.1 s.

**What failed.** Letting media win for as long as [no two sites are well](saturated-stores-give-up-slow-site.md) still lost 14 to 25%. Waiting until half a segment before the limit
was late in 1 of 4,000 simulator seeds (7700102882): its segments last 1 s, and one site of the pair saw the source 220 ms after the other.

**What no fix can do.** A store that is not back by then still loses the slot, so saturated drills like those above will still lose some. Until it is back, the pair has seen the same as if it were gone for good.
They must then list a gap within three segments, and a gap is final. So [time wins](../../docs/promises.md#when-time-and-media-pull-apart).

**Cost.** A real gap in a slot that ends just before a site dies, or while it restarts, is listed up to 0.75 s later.

**A second reading,** by a model that did not write the argument, found that it holds.

**Tests.** `TestAnOnlyCopyThatComesWithinThreeSegmentsFromARestartedStoreIsPublished`. `TestASiteThatComesBackAtTheLastMomentHoldsNoGapUp` guards promise 5.
`TestASiteThatWasHeardAfterTheSlotHasAllTheTimeThatAGapLeaves` replaces a test that held the wait to 4 s.
