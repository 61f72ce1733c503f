# If two sites cut to the same still picture at a slot's last frame, that frame aired

**Found by** a model's check of the manual's limits.

**Cause.** A picture is frozen from its first repeat, which was in the next slot. Until then the two sites agreed, and outvoted the third.

**Fix.** The encoder reads the thumbnail after the slot before it states its evidence, and the last picture counts as frozen if that repeats it. In a programme that repeats its pictures by nature,
a last picture that came by a cut or by fast motion is followed for as long as those repeats last, which is at most 150 ms. The fingerprint still ends with the slot, so a loss in the next does not count against equal payloads.

**Passed over.** Stating that a slot ends in a cut misses a still that differs from the last picture by no more than the programme's motion. Later evidence, awaited only when sites differ, misses a third site that is slower,
since two that agree do not wait for it.

**Cost.** A slot's last chunk of pictures can be a frame later. Its sound is already measured 43 ms or more past its end. With real ffmpeg, 25 small pictures a second and sound, a slot's tracks were all complete after 262 ms with the fix
and 261 without. Those are means of ten slots, from one pair of clusters that ran side by side on a busy machine. A channel whose pictures come last pays up to that frame.

**Tests.** `TestAStillPictureThatBeginsAtASlotsLastFrameCountsInThatSlot`, `TestASlotsLastPictureIsJudgedByThoseAfterIt`, and with real ffmpeg `TestTheBestCopyGoesOnAir/two-stills`.
