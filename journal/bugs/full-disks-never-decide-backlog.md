# Two stores that filled with differing copies during a partition never decided them, and stayed full

**Found by** a model-run test on real processes, in six runs of eight.

**Cause.** Only archived slots can be freed, and archives take whole spans. Deciding a slot needs room for the peer's copy. Fetches used up the last room, so
the losing copies could not be moved out of their files. The slots that completed the span had been refused, and the encoder kept resending its newest.

**Fix.** The last room is shared out by purpose, and checked at every write: overdue uploads of the first undecided span, then fetches, then moves. A store that
refuses uploads empties any file that is a sixteenth unused, and gives up spare archived copies even in the last two windows. After a 507 the stand-in resends
its oldest slots first.

**Wrong guesses.** We first kept room for the first span that the archives lack. Two runs of three still failed: a store hears of a recorded span up to a minute
late, and other channels used the room meanwhile.

**Cost.** None with room to spare. A disk that cannot hold one span and the archives' delay still refuses uploads on and off.

**Test.** `TestEachPurposeLeavesRoomForTheNext`, `TestOnlyTheFirstUndecidedSpanMayUseTheLastRoom`, `TestWhichFileIsEmptiedNext`,
`TestAStoreAboutToRefuseGivesUpArchivedCopiesOfTheLastWindows` and `TestAFullStoreIsSentTheOldestSlotsFirst`.
