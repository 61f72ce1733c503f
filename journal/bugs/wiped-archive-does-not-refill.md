# A wiped archive did not refill, or stopped at one missing object, and `verify` passed

**Found by** a model-run test that played an operator.

**Cause.** The newest index was taken for the whole archive, and `verify` compared its end with nothing.

**Fix.** A wiped place gets a new claim and is filled from its start; see [archive-proof](../archive-proof.md). `verify` fails on an empty place, and on an end
far below the stores' floor or another region's.

**Cost.** None known; not measured.

**Test.** `TestAnArchiveThatIsWipedAtAnyMomentFillsAgainUnderANewID`, `TestAnEndedChannelIsCopiedIntoAWipedArchive`,
`TestAHoleInEveryRegionIsReportedAndStopsNothing`, `TestVerifyDoesNotPassAnEmptyPlaceOrALostEnd`.
