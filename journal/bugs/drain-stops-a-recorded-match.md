# Draining a group's stores just after a match took its recording off every packager

**Found by** a model-run test of [the stores' statements](../holdings.md), on real processes. A match has ended, and both regions have it whole. Its stores are drained, and stopped once `load` and `--can-stop` allow.
Once its packagers restart, it answers 503 in every region. On `1de96a6f` only those packagers did, and proxies served it. Nothing is lost, and `place --vacate` and tidying the move bring it back.

**Cause.** Packagers need two of a channel's stores until it is archived. But `load` counts only media that a store may not free, and only such media gets a channel another store.
By reading, it is then never archived, since that now takes the word of one of its stores. `1de96a6f` archived it after a day.

**Fix.** A drained store that answers shows an ended channel in `load` until that is archived or has another store at its site. Giving a recorded match new stores was not tried.

**Cost.** Such a drain lasts until `retention` and up to 30 s more have passed since the end, or a day longer if another of the match's stores is silent. Stores that die are [a bug of their own](dead-stores-keep-a-match-unarchived.md).

**Test.** `TestDrainedStoresShowARecordedMatchUntilItIsArchived` fails without the fix. `TestADrainedStoreShowsARecordedMatchUntilThatIsArchivedOrHasAnother` covers the time within `retention`.
The first case passes on real processes, both with packagers restarted and with them drained.
