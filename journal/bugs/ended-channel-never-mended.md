# An ended channel's unarchived segments were not copied when its stores died

**Found by** a model, in reading what the journal and the manual admitted.

**How it showed.** With the archives down, a match that had ended stayed on its three stores. The first death was made up for, the second left its segments at one site, and the third lost them.

**Cause.** Mending replaces a voter, and an ended channel has no next voter set.

**Fix.** The leader assigns such a channel another store at the site of one that is dead or drained, while any store still keeps some of it. That store gets no slot to vote on. It learns the outcomes as the stores of
an ended channel's new group do, and copies the segments. Packagers ask it too. The assignment begins after the end, so a node of `1de96a6f` gives it no slot either.

**Cost.** While an active channel has ended on a dead or drained store, the leader asks its other stores for their status every 5 s.

**Test.** `TestAnEndedChannelsSegmentsStayAtTwoSitesAsEveryStoreIsReplaced`, `TestAChannelThatHasEndedOnADeadStoreGetsOneOtherToKeepItsSegments` and `TestAnEndedChannelGetsAnotherStoreOnlyWhileTheArchivesLackSomeOfIt`
