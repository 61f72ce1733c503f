# A new archive did not copy the init segment that a hold of only gaps names

**Found by** a model-run test of the archive, as a lead: after both archives were replaced, such a range named an `init.mp4` that answered 503. A unit test showed that the file is not copied.

**Cause.** A track's first init segment was copied only along with media. If all that is left of a channel is gaps, there is none.

**Fix.** The check of what is held behind the retention also makes sure of each track's first init segment.

**Wrong guess.** That it could be copied with the hold's index. The test still failed, as the index is already there when the holds are looked at.

**Cost.** A read of each track's first init segment when a packager takes up a channel with such an old hold.

**Test.** `TestANewArchiveCopiesTheInitSegmentsForAHoldThatIsAllGaps`.
