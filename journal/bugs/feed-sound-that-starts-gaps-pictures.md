# When one of a feed's sounds started, stopped or came back, the pictures and the other sounds had a gap

**Found by** a model-run test of real feeds, with a second language that began 12.5 s in.

**Cause.** A change in the set of sounds needs another ffmpeg, and the old one was cut at once, as at a loss. But a loss is one site's, and this happens at all three,
so the slot that held the cut was whole nowhere. A sound that left the programme's map did the same.

**Fix.** The old run goes on until the new one can make a whole slot, as at a change of ladder. Sound that has stopped is a hole with no end, which costs only its own tracks.

**Cost.** Two ffmpegs overlap for a few seconds. Sound that returns is on air from the first slot that starts over 0.5 s after the next keyframe.

**Tests.** `TestSoundThatIsMissingShortensItsOwnSlotsAndNoPictures` and `TestSoundThatLeavesTheProgrammeCostsNoPictures`.
