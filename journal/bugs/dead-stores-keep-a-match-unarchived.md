# A recorded match whose stores had all died was never archived

**Found by** a model's reading, when [a drain's form of it](drain-stops-a-recorded-match.md) was fixed. The rule of [holdings](../holdings.md) caused it: `1de96a6f` archived such a match after a day.

**Cause.** Only a store's statement showed that the archives have a match.

**Fix.** If no store answers a day after the end, the log's leader asks the packagers for their reports, and weighs them by the stores' own rule. Every region must answer, and a hole keeps the match active. The day is for a store that may come back with a late copy.

**Cost.** One request to each packager every 30 s, while there is such a match.

**Tests.** `TestARecordedMatchIsArchivedThoughAllItsStoresAreGone` and `TestArchivesVouchForAMatchOnlyOnceEachHasRecordedItsEnd`
