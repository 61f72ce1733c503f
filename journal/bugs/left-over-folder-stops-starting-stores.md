# A packager's folder from an earlier cluster with the same credentials stops stores that are starting (a limit)

**Found by** model-run tests of the core and of the operator's tools. [Stores that are running](packagers-file-stops-stores.md) ignore such a folder.

**How it shows.** After a trial, the stores are emptied and formatted, and a packager keeps its folder. Each store that hears it while starting disowns its votes. If all three do, nothing is published until `recover`.

**Why it cannot be avoided.** Take a second run in which the first cluster was in service, all three disks died, and their replacements were wrongly formatted. The commands, disks and messages are the same in both.
In the first, the stores should go by the file and forget the rest. In the second, that would drop confirmed bookings, holds and takedowns, and could give a published URL other bytes.
Only the operator knows which it is, and says so by emptying that folder or by running `recover`. An option of `format` would take the same word at the moment when it is most likely to be a mistake.

**What the product says.** Each store logs the packager's name and both possible causes, and `status` shows that it does not vote. Empty the packagers' folders along with the stores', or make new credentials.

**A second reading,** by a model that did not write the argument, found that it holds.

**Test.** `TestAPackagersLeftOverFolderStopsOnlyStoresThatAllStart`
