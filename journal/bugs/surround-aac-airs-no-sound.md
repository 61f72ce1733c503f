# Surround AAC aired no sound, and health was `ok`

**Found by** three model testers. The README's own ffmpeg command, on a film with 5.1 in AC-3, gave silence or gaps, and live fell 20 s behind.

**Cause.** ADTS has numbers for seven layouts. Any other is in a program config element, which FLV has only in its sequence header, and the gateway dropped it.
In MPEG-TS ffmpeg writes it only in the first frame, so every run but the first lacked it there too.
A feed that conceals hid ffmpeg's errors. So sound that could not be decoded looked like a slow ffmpeg, and stores waited for it. Sound whose timestamps were over 10 s from the pictures was dropped, and looked like none.

**Fix.** The gateway reads the whole configuration, and the demuxer remembers the element. Each unit of such sound then starts with it.
An ffmpeg of sound that has only reported errors for 4 s gives up its slots at once, until it decodes again. That, sound on another clock, and AAC with no configuration all make the channel's health `failing`, with the cause.
The lack of frames alone was rejected as the sign, since an ffmpeg that is short of processors gives none either, and its slots are worth waiting for.

**Cost.** About 10 bytes for each frame of such sound. The first segments of sound that cannot be decoded are still waited for, for 4 s.

**Tests.** `TestAACsWholeConfigurationReachesEachFrame`, `TestALayoutThatOnlyTheFirstFrameHasIsGivenToEachUnit`, `TestSoundThatCannotBeDecodedIsReportedAndHoldsUpNoSlot` and `TestSoundOnAnotherClockIsReportedThoughTheFeedConceals`.
