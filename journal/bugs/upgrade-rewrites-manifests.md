# An upgrade from `1de96a6f` changes manifests that viewers are playing (open)

**Found by** a model's review of the upgrade tests, which leave bandwidths and the clock's URL out when they compare the two releases' MPDs. What players do about it was not tested.

**Cause.** Four fixes change what a packager writes for slots that are already published: [bandwidths](stated-bandwidth-too-low.md), [a delayed output's `availabilityStartTime`](mpd-without-a-place-to-play.md),
[the clock's URL](late-source-mpd-expired.md) and [the map after a lost part](map-inserted-before-a-gap-part.md). A viewer who reaches packagers of both releases sees those go back and forth.

**Not fixed.** A new bandwidth would have to start with a Period that the stores decide. The changelog only says that the releases differ.

**Test.** `TestAPeriodKeepsTheBandwidthThatAnEarlierReleaseStated` is marked, and covers bandwidths alone. It fails if its clear track's changes, or its encrypted one's by over 2%.
