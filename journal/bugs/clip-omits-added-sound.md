# A clip left out an audio track of another coding that started or ended in its range

**Found by** a model tester, who added a 5.1 track beside a stereo one. The clip said "no gaps".

**Cause.** A clip takes its tracks from the range's master playlist. That leaves out a group of audio with gaps at either end, since players may never get past them.

**Fix.** The master that operators read has every group, the whole ones first. A clip from a viewers' origin adds the audio tracks that the MPD has.

**Cost.** One more request for a clip with `--origin`.

**Test.** `TestAClipHasASoundTrackOfAnotherLayoutThatStartsOrEndsWithinIt`
