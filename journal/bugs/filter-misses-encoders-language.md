# Language filters ignored the language of an init segment

**Found by** a model-run trial of public field reports. `audio_language:en` gave a silent output.

**Cause.** A filter read only the plan, while manifests fall back on the init segment.

**Fix.** Where the ladder names no language, the filter is applied to each segment's init segment. A gap of unknown language passes, or a viewer who joined before the first sound would get none.

**Cost.** `und` no longer matches a track whose init segment names a language.

**Test.** `TestALanguageFilterGoesByTheInitSegmentIfTheLadderNamesNone`
