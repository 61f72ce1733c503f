# A node gave way to a recovered cluster file too readily

**Found by** a model-run test of the fix of [old-file-outranks-recovery](old-file-outranks-recovery.md), which caused it. No release had it.

**How it showed.** On real processes:

| Case | Result |
|---|---|
| After `recover`, two stores on `57fe28e` took a file with a later end and a shorter retention, and were then upgraded | They gave way to the third store's older file, and the channel ended an hour early |
| A host with its own `data` or archive folder missed an `apply`, and returned after `recover` | It took the other hosts' folders, and began them empty |
| One group was recovered on a stale file, and another returned with all its disks | In 2 of 4 runs the intact group fell to the stale file, and its channel ended early |

**Cause.** A node decided on the first report of a later era, and mainly by which file keeps more. It did not heed that its own listed the other as replaced, that its peers had yet to answer, or that its host had its own version.
By reading, a store that once took its file from a packager also counted as forgetful for good.

**Fix.** A node gives way in fewer cases:

- Never to a file that its own lists as replaced.
- Only once two sites of its own group follow that plan, or its host has been given it. A store that only repeats a packager need not wait, and counts as remembering once a peer remembers its file.
- To its host's version of the file, if it has been given one. A node on a file that no two sites have had waits for that.

**Not chosen.** Keeping the exception for a listed file that keeps more. It served a node that had missed an undo, but nothing tells that from the first case above.

**Cost.** One more field in reports. A missed undo, and a whole group that missed an `apply`, are again ranked by number, and [can bring back an old file](forgetful-stores-take-wrong-file.md).
A returning store that reaches only one recovered peer stays on its file, unconfirmed, until the other answers or its host is given the recovered file.

**Test.** [The control log](../plan-in-the-log.md) has since replaced this mechanism. The same fault is tried there by `TestStoresThatLostTheirDisksTakeNoOldPlan`.
