# A packager's folder from an earlier cluster with the same credentials stops stores that are starting (open)

**Found by** model-run tests of the core and of the operator's tools. [Stores that are running](packagers-file-stops-stores.md) ignore such a folder.

**How it shows.** After a trial, the stores are emptied and formatted, and a packager keeps its folder. Each store that hears it while starting disowns its votes, and logs both possible causes. If all three do, nothing is published until `recover`.

**Cause.** The disks and messages are the same as after three replacement disks were wrongly formatted, when going on could give a published URL other bytes.

**Meanwhile.** Empty the packagers' folders along with the stores', or make new credentials.

**A fix** needs the operator's word, at `format`, that the earlier cluster had no viewers. It has not been tried.

**Test.** `TestAPackagersLeftOverFolderStopsNoStoresThatAreStarting`
