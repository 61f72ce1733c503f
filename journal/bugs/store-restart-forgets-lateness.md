# A store's restart in mid-slot lost a confirmed slot whose pictures are presented late

**Found by** a model-run test of ingest. x264 with B-frames and no edit list presents every picture two frames late. It sent a request for each 400 ms chunk, and the only store with input was restarted in mid-slot.
Every chunk got 200, and the slot was a gap.

**Cause.** The remnant had the frames, but not what the placer had learned. With no lateness known, the slot's last pictures went into the next slot.
In the same way a restart forgot the bias of sound that lies midway between two frames, and could take a cut in the scene for a slot's start.

**Fix.** A remnant has the placer too. A track that has learned nothing yet takes it from the newest remnant of the fragment's slot, or of the one before, if the init segment and its edit list are the same.

**Cost.** About 20 bytes for each run in a remnant. No release has had the earlier form, so the version stays.

**Tests.** `TestARestartForgetsNothingOfHowFramesArePlaced` and `TestALatenessIsNotRecalledForAnEncoderWithAnotherEditList`.
