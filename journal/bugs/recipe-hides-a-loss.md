# The ffmpeg recipe hid a loss with frozen frames, which were published in place of two good copies

**Found by** a model-run test of the first release. ffmpeg repeats frames by default.

**Fix.** The recipe passes timestamps through and drops damaged pictures, so the slot is short. The cost was not measured.

**Test.** `TestALossAtOneSiteOrTwoIsNeverSeen`.
