# A channel with no input, or one dead packager, kept every match from being archived

**Found by** a model-run test of the operator's tools, on real processes.

**How it showed.** Matches that every region had recorded whole stayed active. So did the last match on air, if it ended between two milliseconds.

**Cause.** A region's reach is the least over all its channels and packagers. A run of gaps is indexed late, and a dead packager's last word stood. The reach is also rounded down to a millisecond.

**Fix.** A store's statement says when every region has reported coming to the channel's end, and that will do in place of the reach. Ends are compared in milliseconds.

**Cost.** While a region is down, the leader asks the stores of ended channels for their status twice every 30 s.

**Test.** `TestAMatchThatEveryRegionHasIsArchivedThoughAnotherChannelHoldsTheCatalogBack`
