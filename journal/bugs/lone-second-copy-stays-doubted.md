# A late copy can stay doubted if its first store is lost before the verdict (open)

**Found by** `TestMediaThatComesAfterItsMatchIsArchivedReachesEveryRegionsClips`, once its wait for the second site's verdict had been taken out. It failed three runs of four on busy cores.

**How it shows.** In two runs the clip was whole, and a store still held three or five copies 20 s later. In the third, one track's late copies were not in the clip after 30 s.
By the code, such copies go to the archives after `wait_for_site`, as doubted, and clips use them only with `--doubted`.

**Cause.** [A second site judges a backlog](lost-store-leaves-a-backlog-doubted.md) by the uploads around each copy. It cannot if it has only a few of them, or if they came at about the pace of real time.
A unit test shows the first. The runs' logs do not say which it was, and the test's own wait could also end early. [One other cause](needless-copy-waits-for-a-verdict.md) was fixed after the first run, and was not enough.

**Fix to try.** Have the first store send its whole pace with each offer.

**Tests.** `TestALoneSecondCopyReachesTheArchivesThoughItsFirstIsLost` is marked. The system test waits for the verdict again, and so [does not try this](../loosened-tests.md).
