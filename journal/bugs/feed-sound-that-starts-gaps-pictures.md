# When one of a feed's sounds started, stopped or came back, the pictures and the other sounds had a gap

**Found by** a model-run test of real feeds, with a second language that began 12.5 s in.

**Cause.** A change in the set of sounds needs another ffmpeg, and the old one was cut at once, as at a loss. But a loss is one site's, and this happens at all three,
so the slot that held the cut was whole nowhere. A sound that left the programme's map did the same.

**Fix.** The old run goes on until the new one can make a whole slot, as at a change of ladder. Sound that has stopped is a hole with no end, which costs only its own tracks.
A second test found that sound which came for under a second, or was only listed, still cost pictures: the new ffmpeg got none of it, and so made nothing. A run now
starts with the last 0.2 s of each sound, and one that is going is replaced only for a sound that has that much.

**Cost.** Two ffmpegs overlap for a few seconds. Sound that returned [waited for a keyframe](returning-sound-waits-for-a-keyframe.md).

**Tests.** `TestSoundThatIsMissingShortensItsOwnSlotsAndNoPictures`, `TestSoundThatComesOnlyBrieflyCostsNoPictures`, `TestSoundThatIsListedBeforeItStartsCostsNoPictures` and `TestSoundThatLeavesTheProgrammeCostsNoPictures`.
