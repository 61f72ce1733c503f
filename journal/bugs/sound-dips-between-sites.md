# A real feed's sound nearly vanished for a moment where one site's segment followed another's

**Found by** CI, once: `TestSitesAreLostInTurnAndReturnWithAnotherFFmpeg` measured a level of 0.06 where the tone has 0.2. It had always passed before.

**Cause.** ffmpeg's resampler places a run's sound by padding or trimming up to the run's anchor, but it ignores a distance under a millisecond.
When a run's first sound began that near to its anchor, the whole run was up to 48 samples from the other sites'. An AAC decoder overlaps each
frame with the one before, so at a change of site the two cancelled. At 24 samples a 1 kHz tone cancels wholly. The ffmpeg recipe for outside
encoders anchors its sound at least a slot early, and cannot meet this.

**Wrong guesses.** The time in the failure, 16.843 s into the feed, looked like the middle of a slot, so the AAC encoder itself was suspected first.
A hundred alignments with each ffmpeg never went below 0.13. That feed does not start on a slot, and the logs put the moment at the first boundary
after a site came back.

**Fix.** `min_comp=0`, so that any distance is made up. Sites still differ by up to one sample, since ffmpeg rounds timestamps. With that sample, and a change
between ffmpeg 5.1 and 9.0 at every third frame, 150 alignments stayed above 0.11.

**Cost.** None.

**Test.** `TestSitesPlaceSoundAlikeWhereverTheyFirstHearIt` gives ffmpeg a whole feed at once, so no timing matters. Without the fix it finds 24 samples with both versions.
