# If timestamps jumped while two sites were away, all but the last 12 s became gaps

**Found by** a model's reading of the manual's limits.

**Cause.** A new anchor needs two sites. An encoder kept 12 s of a feed that had none, and an anchor reached back only 10 s.

**Fix.** A store that is alone tells its encoder to keep such a feed for 3 minutes or 120 MB, and counts those slots as pending. The anchor then starts where the time base did.
The encoder starts the live slots at once, and gives the rest to short runs that follow each other beside them.

**Not chosen.** A provisional anchor at the lone site needs no memory. But if only that site's source has changed, its other programme would be on offer when the others return.

**Cost.** Up to 120 MB for each input, which was already the bound, and a second ffmpeg for each lane while it catches up. Answers have a new field, which older encoders skip.
A [longer wait](long-wait-for-an-anchor-loses-input.md) was a bug of its own.

**Tests.** `TestAJumpWhileTheVotersAreApartLosesNoSlot` and `TestSlotsWhoseFramesWaitForAnAnchorAreNotGivenUpAsTheOtherSitesReturn` fail without the fix.
On real processes, with two sites down for 38 s after a jump, `1de96a6f` lost 18 segments. Now only the 2 at the jump are lost.
