# On saturated processors, a live slot that only a restarting site has can become a gap (open)

**Found by** model-run drills in which one store is killed every 2.8 s while the other two sites lose frames. Four at once on four busy cores lost nothing. Six at once lost 14 to 35% of their slots.

**Cause.** Two sites that count themselves well give the third until 4 s past the slot's end, and only until the deadline if it has not been heard since before the slot's end.
A build that logs each step traced 31 lost slots, in eight such drills on two busy cores. The store lived 1.8 s each time, and spent most of that starting and connecting.
By 4 s past the slot's end it had never been in reach with the copy for a whole second in all, and for 18 of the slots it had not stored the copy by the deadline. Six drills on the same two cores lost nothing.

**Tried.** Letting media win for as long as [no two sites are well](saturated-stores-give-up-slow-site.md) did not cure it: 14 to 25% were still lost.

**What is left to try.** Promise 5 allows about one second more. In 8 of the 31 the store was in reach in that second. But until it is back, nothing tells it from one that is gone for good, so waiting would leave a real gap, during quick restarts, almost no time to be listed. Beyond that the two promises conflict, and time wins.

**Test.** `TestAnOnlyCopyThatComesWithinThreeSegmentsFromARestartedStoreIsPublished` shows the unused second.
