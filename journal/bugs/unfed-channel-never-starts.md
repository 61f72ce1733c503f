# A channel with no input yet could never start once its stores had moved or lost their disks

The simulator and model-run fault tests of the first release found it.

**Cause.** Its init segment needed a ballot among its first stores, from which replaced ones abstained.

**Fix.** Each outcome names its init segment, which needs no ballot.

**Cost.** Outcomes have a new format.

**Test.** `TestAChannelThatWasNeverFedStartsAfterItsStoresLostTheirDisksAndMoved`
