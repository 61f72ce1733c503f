# Two desks could both fire a break, and the console called a break off that had aired

**Found by** a model-run test of the console, while the control log changed its leader or lost its quorum.

**Cause.** A break does not change its channel's ETag, so the console looked for a colleague's before it fired. Two that waited for one election both found none.
And a second try at calling a break off got the first try's result, though that was committed only after the break.

**Fix.** The console sends the newest break that it knows of in `Lockstep-Last-Break`, and the API checks that where the change commits. Changing the ETag would have refused schedulers' edits after every break.
If a break's start has passed when calling it off is confirmed, the console says that it may have aired.

**Test.** `TestOnlyOneOfTwoDesksThatKnowTheSameBreaksFiresAnother`
