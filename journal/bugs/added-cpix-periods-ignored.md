# Periods that were added to a CPIX file were never followed

**Found by** a model-run test that replaced a file whose periods had only a `start`.

**Cause.** The last period had no end, so with no `rotate` nothing was ever fetched again.

**Fix.** While a set has no end, voters ask the file for one. A set with an end outranks the same keys with none, or a published record would undo the answer.

**Cost.** Each voter looks at the file every 4 s for each such channel.

**Test.** `TestPeriodsThatAreAddedToAFileAreFollowed`.
