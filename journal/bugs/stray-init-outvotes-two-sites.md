# One site's stray init segment set the format of opening slates, against both other sites

**Found by** a model, in reading the code behind [a lone stray init segment](lone-stray-init-sets-slate.md). On real processes, one site was sent a 5.1 init segment and two a stereo one. The slates were 5.1, and ffmpeg read 281 of the recording's 750 frames.

**Cause.** A gap's proposer went by its own site's init segment first.

**Fix.** A format that two sites have announced comes first. ffmpeg then read all 750 frames, whichever site had the stray one.

**Cost.** None was seen.

**Test.** `TestTwoSitesInitSegmentsOutvoteAStrayOneBeforeTheFirstMedia` fails without the fix.
