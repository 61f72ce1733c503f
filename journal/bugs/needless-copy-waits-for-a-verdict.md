# A second copy of a published slot waited five minutes for a verdict that nobody had kept

**Found by** `TestMediaThatComesAfterItsMatchIsArchivedReachesEveryRegionsClips`, once. Its clip was whole, and one store still held three late copies 20 s later.

**Cause,** read from the code and shown in a unit test. It may not be that run's, since [the test failed again](lone-second-copy-stays-doubted.md). A store whose partner is lost now [hands its copies to a third](late-copy-is-not-repaired.md), some while they are still doubted. If the archives then tell it that the slot was published, it forgets the copy and its verdict.
The third store asked for that verdict in vain, and a doubted copy is offered to no archive. Nothing was lost.

**Fix.** A store that has discarded a slot answers with the cautious verdict. The copy is then offered, found needless, and freed.

**Test.** `TestACopyWaitsForNoVerdictOnASlotThatTheArchivesHaveNoUseFor`
