# Valid RTMP was refused, or ended a push that was on air

**Found by** two model testers. A push never aired with two picture parameter sets, with AAC Main, or through ffmpeg's `tee` and `fifo`.
It was ended by a date in its metadata, an AMF3 message, an empty frame, or a timestamp past 4 h 40 min. The wrong container was refused with words that did not name FLV.

**Cause.** The library parsed every message before the gateway saw it, and any error ended the push.

**Fix.** The gateway [reads chunks and tags itself](../reading-rtmp.md), and passes over what it does not use. A damaged picture is a loss, which is concealed, and no longer ends the push.

**Cost.** About 500 lines of parsers to keep.

**Tests.** `TestChunksAreJoinedAsSendersCutThem`, `TestOnlyFramesAndConfigurationsOfTheFirstTracksAreTags`, `TestAConfigurationGivesEverySet` and `TestWhatCannotBeUsedIsNamed`.
