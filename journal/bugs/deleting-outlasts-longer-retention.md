# A packager can delete by the old retention for 5 s after a longer one is in force (open)

The simulator found it, in about 1 of 7,000 seeds of cluster files.

**Cause.** A packager deletes on two stores' word that its file is current, and that word lasts 5 s.

**Fix.** In part. The 5 s now count from the question and not the answer, and `apply` waits them out if a packager has not taken a file that keeps
more. So nothing is deleted by the old file once `apply` has returned. A file that is copied by hand has no such moment.

**Wrong guesses.** Asking again before each deletion only shortens the time. Holding the file back for 5 s would end it, but would make any other
change in that file late.

**Cost.** `apply` takes 6 s longer in that case.

**Test.** `TestApplyWaitsOutAPackagerThatMayDeleteByThePreviousFile`, `TestNothingIsDeletedOnceALongerRetentionIsInForce`
