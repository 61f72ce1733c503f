# Subtitles that a site had in time were given up

**Found by** the simulator, in 5 of 3,000 seeds with subtitles, and by a model-run test in which the pictures trailed the sound by 2 s. There, every subtitle was lost.

**Causes.** Subtitles counted as stopped by the sound's time alone. They had only 100 ms after the pictures even if their site had offered them, was starting, or had an encoder that owed them and had stalled. A store that could not keep them did not note that it was refusing.

**Fix.** They count as stopped only once the last slot's pictures have outwaited them. In the other cases they get as long as pictures do. The same 3,000 seeds now pass.

**Wrong guess.** Waiting for each slot's own pictures would also save the first slot after a silence, but held every slot without subtitles by 175 ms at the median. That slot is [a bug of its own](first-subtitles-after-a-silence.md).

**Cost.** Pictures wait for a site that offered subtitles and then died, as they would for its pictures.

**Tests.** `TestSubtitlesWaitForPicturesThatTrailTheSound`, `TestSubtitlesThatAnEncoderOwesWaitWhileItIsStalled`, `TestSubtitlesAtAStoreThatRestartsAreWaitedFor`, `TestSubtitlesThatTheStoreCannotKeepAreReportedToIt`.
