# Ordinary encoders' output was refused or called short

**Found by** a model-run test of the first release. Ingest wanted each slot in one request, cut and timed to the tick, and ignored `offset`.

**Fix.** It places each sample by its time, adds the offset, and joins requests. The cost was not measured.

**Test.** `TestEveryFormOfPicturesKeepsItsPresentationTimes`, `TestEveryFormOfSoundKeepsItsPresentationTimes`, `TestRequestsJoinInAnyOrderWithRepeatsAndBreaks`, `TestTheChannelsOffsetIsAdded`.
