# An upgrade from `1de96a6f` changes manifests that viewers are playing

**Found by** a model's review of the upgrade tests, which leave bandwidths and the clock's URL out when they compare the two releases' MPDs. What players do about it was not tested.

**Cause.** Four fixes change what a packager writes for slots that are already published: [bandwidths](stated-bandwidth-too-low.md), [a delayed output's `availabilityStartTime`](mpd-without-a-place-to-play.md),
[the clock's URL](late-source-mpd-expired.md) and [the map after a lost part](map-inserted-before-a-gap-part.md). A viewer who reaches packagers of both releases sees those go back and forth.

**Fix.** A slot's presentation record states [its version](../version-four.md), and earlier slots are rendered as `1de96a6f` did. That also covers filters, captions and an MPD's end. A model-run test found two that we had missed: the map of blacked-out subtitles, and the last Period's length.

**Cost.** Each channel starts one Period when the gate opens. In that slot, at all packagers alike, a live master playlist gets its new bandwidths and an MPD its new clock. Earlier recordings keep their faults.

**Tests.** `TestAPeriodKeepsTheBandwidthThatAnEarlierReleaseStated` and `TestAnEarlierReleasesEndAndBlackedOutSubtitlesStayAsPublished`. The tests in `test/upgrade` compare the releases' MPDs byte for byte again.
