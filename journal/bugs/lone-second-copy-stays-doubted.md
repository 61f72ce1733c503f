# A late copy could stay doubted if its first store was lost before the verdict

**Found by** `TestMediaThatComesAfterItsMatchIsArchivedReachesEveryRegionsClips`, once its wait for the second site's verdict had been taken out. It failed three runs of four on busy cores.

**How it showed.** In two runs the clip was whole, and a store still held three or five copies 20 s later. In the third, one track's late copies were not in the clip after 30 s.

**Cause.** [A second site judges a backlog](lost-store-leaves-a-backlog-doubted.md) by the uploads around each copy, and went only by the copies that it held. It had too few if the others went to the third site, or were still to be fetched.
The runs' logs do not say whether that was their cause. [One other](needless-copy-waits-for-a-verdict.md) was fixed after the first run, and was not enough.

**Fix.** Every site already hears of every offer, with when its upload came. It now remembers those, and judges by them too. Sending the first store's whole pace with each offer would have needed a new field, and a copy's own offer is made before the uploads that follow it.

**Cost.** Up to about 2 MB at a store that has heard of 32,768 doubted copies. They are not saved, so a store that restarts goes by its own copies again.

**The limit.** If the uploads were a single one, or came at the pace of real time, the second site has heard just what it would have heard of a slow clock. Only the lost store knew whether more came. Such copies are archived as doubted.
The system test's uploads can be that slow on busy cores, so it [still waits for the verdict](../loosened-tests.md).

**Tests.** `TestASiteThatHasFetchedOneCopyOfABacklogJudgesItByTheOffersOfTheRest` and `TestALoneSecondCopyReachesTheArchivesThoughItsFirstIsLost`. That one was marked, and gave the second site no offer but one. It now gives it those of the neighbours, and demands that a slow clock's copy stays doubted.
