# Manifests misdescribed codecs, languages and bitrates, and an ended channel's MPD never ended

A model's comparison with specifications and players found these, and model-run tests with real encoders' output showed them.

**Cause.** Manifests were made from the cluster file, with one group for all sound. The MPD had no ended form, and its clock's URL
was absolute.

**Fix.** Tracks are grouped and described by their init segments and listed sizes. An ended MPD gets its duration and then becomes
static, and the clock's URL is relative. A slate has its own `EXT-X-MAP` and is in the track's codec, with no
`EXT-X-DISCONTINUITY`, since a count of those would depend on undecided slots.

**Cost.** Manifests have other text.

**Test.** `TestAudioIsGroupedByCodingAndNamedByContent`, `TestBandwidthIsNeverBelowAListedSegment`,
`TestAChangeOfInitSegmentIsSignalledWhereItIsPresented`, `TestAnEndedChannelsMPDsEnd`
