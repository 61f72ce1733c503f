# A recorded match whose stores have all died is never archived (open)

**Found by** reading, when [a drain's form of it](drain-stops-a-recorded-match.md) was fixed. The rule of [holdings](../holdings.md) caused it: `1de96a6f` archived such a match after a day.

**Cause.** Only a store's statement shows that the archives have a match. Until it is archived, a packager that restarts needs two of its stores, and otherwise answers 503. Nothing is lost.

**Not fixed.** The archives would have to vouch for the match themselves. One store that comes back ends it.

**Test.** `TestARecordedMatchIsArchivedThoughAllItsStoresAreGone`
