# The init segment of a track with no media answered 503, and so did its channel's recordings

Model-run tests asked for `init.mp4` an hour before a channel's start, and fed a ladder but for one track.

**Cause.** A missing init segment was always asked of the archive, and its absence taken for a failure. Recordings wanted one for
every track.

**Fix.** A manifest needs only the init segments that its rows name. A View says which tracks have had no media, and their init
segments answer 404 while it is fresh.

**Cost.** None.

**Test.** `TestATrackThatWasNeverFedHasNoInitSegmentAndHarmsNoOther`, `TestAChannelThatGoesOnAirRefusesNobodyWith503`
