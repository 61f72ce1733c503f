# A short ad break is not listed if its cue comes only with pictures that trail the sound (open)

A model-run test sent a 2 s break in pictures that came 6 s after their sound. A longer break is listed, with its tags late.

**Cause.** Breaks are decided with the lead track, which is the sound, and that does not wait for the pictures.

**Fix.** None. The lead track would have to wait for every track that might carry a cue. Send cues in the sound or an event track, or with more notice than the trail.

**Cost.** None.

**Test.** `TestAShortBreakThatComesWithTrailingPicturesIsListed`
