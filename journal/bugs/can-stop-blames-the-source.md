# In an upgrade, `--can-stop` refused the last old site because of the source's own drop-outs

**Found by** a model tester, on real processes, before the release.

**How it showed.** Two sites ran 0.6.0 and one ran 0.5.0. One channel's source dropped out twice, at every site. `--can-stop` then refused the third site for two minutes, so a source that keeps doing that would have held the upgrade up for good.

**Cause.** A flaw counted against the sites that are left unless the stopping site's record had it too. A store of 0.5.0 keeps no record, and one that has restarted has forgotten its own, so either seemed flawless.

**Fix.** A store's record leaves out the slots that became gaps, since no site made up for those. The check still refuses beside an old store whose copies did cover for the others.

**Cost.** None measured. A slot counts as a flaw until it is decided.

**Test.** `TestARecordHasOnlyTheFlawsThatAnotherSiteMadeUpFor`
