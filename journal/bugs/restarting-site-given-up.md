# On saturated processors, a live slot that only a restarting site has can become a gap (open)

**Found by** model-run drills in which one store is killed every 2.8 s while the other two sites lose frames. Four at once on four busy cores lost nothing. Six at once lost 14 to 35% of their slots.

**Cause.** By reading, and not traced in those drills: two sites that count themselves well give the third until 4 s past the slot's end, and one that has been unheard for 10 s only until the
deadline. A store that is short of processors may not start and hear from its encoder in that time.

**Tried.** Letting media win for as long as [no two sites are well](saturated-stores-give-up-slow-site.md) did not cure it: 14 to 25% were still lost.

**What is left to try.** Promise 5 allows about one second more. That would leave a real gap, during quick restarts, almost no time to be listed. Beyond that the two promises conflict, and time wins.

**Test.** `TestAnOnlyCopyThatComesWithinThreeSegmentsFromARestartedStoreIsPublished` shows the unused second.
