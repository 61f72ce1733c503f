# Draining a group's stores just after a match takes its recording off every packager (open)

**Found by** a model-run test of [the stores' statements](../holdings.md), on real processes. A match has ended, and both regions have it whole. Its stores are drained, and stopped once `load` and `--can-stop` allow.
Once its packagers restart, it answers 503 in every region. On `1de96a6f` only those packagers did, and proxies served it. Nothing is lost, and `place --vacate` and tidying the move bring it back.

**Cause.** Packagers need two of a channel's stores until it is archived. But `load` counts only media that a store may not free, and only such media gets a channel another store.
By reading, it is then never archived, since that now takes the word of one of its stores. `1de96a6f` archived it after a day.

**Not fixed.** No fix has been tried.

**Test.** `TestADrainedStoreShowsARecordedMatchUntilThatIsArchivedOrHasAnother` is marked. It shows the wrong answer of `load`, and not the 503. It fails unless the match is archived while its stores run.
