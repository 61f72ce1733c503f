# An ffmpeg that fell 15 s behind was ended, and the slots that it owed were lost

**Found by** `test/inputs` on saturated processors. Encoders logged that ffmpeg could not keep up, and one story lost six slots of sound in a row, from a feed that was whole at every site.
Where only two sites' sound was so far behind, the third's aired though it was of another programme.

**Cause.** The encoder takes such an ffmpeg for stuck, whether or not it still makes frames. The input that was queued for it goes with it.

**Fix.** A new ffmpeg takes the live slots at the next keyframe, and the old one has 90 s to finish its own. If the new one trails too and still makes frames, it is left to catch up for 75 s.
An ffmpeg whose input has ended at a loss has the same 90 s, where it had 15. A lane keeps at most two such backlogs, since they are in memory.

**What failed.** Ending the old one's input at once lost the slot that was under way.

**Cost.** More ffmpegs run at once on a host that is short of processors. The slots of one that has hung stay pending for longer.

**Tests.** `TestALaneWhoseFFmpegIsStarvedForAWhileLosesNoSlot`, `TestFFmpegsThatAreAllStarvedForMinutesAreFewAndLoseNoSlot`
