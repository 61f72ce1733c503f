# With MPEG audio that is not aligned to its packets, a site's restart after a loss failed again and again

**Found by** a model-run test of real feeds. With a line-up tone and losses that always left one site whole, 18 slots of 19 were gaps.

**Cause.** A run's first sound was cut at the first eleven set bits. A tone's samples have those often, so ffmpeg met a broken frame and ended.

**Fix.** The sound starts where most whole headers follow one another. `SoundMeter` finds its place in the same way. **Cost.** None.

**Test.** `TestSoundStartsAtAHeaderThatTheNextBearsOut`.
