# If timestamps jump while two sites are away, all but the last 12 s become gaps (open)

**Found by** a model's reading of the manual's limits.

**Cause.** A new anchor needs two sites, and an encoder keeps 12 s of a feed that has none.

**Not fixed.** Keeping more would take 10 MB a second for each input at the highest rate, and runs that encode a backlog beside the live slots. That was not tried.

**Test.** `TestAJumpWhileTheVotersAreApartLosesNoSlot` is marked. It fails if any of the last 12 s is lost.
