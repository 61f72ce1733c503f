# A track's first init segment was final, so a restarted encoder or a wrong first one made gaps for good

**Found by** a model-run test of the first release. The sites agreed on one init segment, byte for byte, dates included.

**Fix.** Ingest keeps only what a decoder needs, and each outcome names its own init segment. Two sites' encoders outrank one that is on air. The cost was not measured.

**Test.** `TestOnlyAChangeThatPlayersCannotCrossIsRefused`, `TestTheOnlyCopyIsSavedWithItsOwnInitSegment`.
