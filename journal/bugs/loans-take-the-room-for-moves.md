# A disk that loans had filled could stay full for good

**Found by** a model, in writing a test that a review had asked for. It was not run on real processes.

**How it showed.** With a third of every media file archived and freed, a real media log still refused uploads.

**Cause.** Files are deleted whole, so what is left in one must first be moved. Loans left half a file for that, and the emptiest file was two thirds full.

**Fix.** Moves keep 15/16 of a file, which is the fullest that is ever worth emptying.

**What failed.** Giving every purpose half a file more left repairs no room at all.

**Cost.** The last uploads and fetches for an undecided span each have 0.8 of a file, in place of a whole one.

**Test.** `TestADiskEmptiesAfterLoansHaveTakenTheirShare`
