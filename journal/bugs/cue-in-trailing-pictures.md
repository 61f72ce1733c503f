# A short ad break is not listed if its cue comes only with pictures that trail the sound (open)

A model-run test sent a 2 s break in pictures that came 6 s after their sound. A longer break is listed, with its tags late.

**Cause.** Breaks are decided with the lead track, which is the sound, and that does not wait for the pictures.

**Fix.** None. The lead track would have to wait for every track that might carry a cue. Send cues in the sound or an event track, or with more notice than the trail.

**Tried.** A break that had ended up to a minute earlier was listed in the next slot. A store that restarts cannot tell that from a break that was listed already, so breaks opened twice, in `TestSignalsBecomeBreaks` and in the simulator. It was not kept. It would need each outcome to name the breaks of the last minute, which changes the format, and the tags would still come after the break.

**Cost.** None.

**Test.** `TestAShortBreakThatComesWithTrailingPicturesIsListed`
