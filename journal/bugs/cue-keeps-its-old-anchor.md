# After a stall of 3 s, a break started 3 s before its picture

**Found by** a model-run test of feeds on real processes. The head end had repeated the cue after the stall.

**Cause.** A cue was placed once, and its repeats were dropped.

**Fix.** The encoder keeps a cue until its picture has come, and states it again if another anchor places that picture. Stores go by the later decision. That covers corrections of drift too.

**Cost.** None. A break that falls due during the stall itself is [a limit](break-due-in-a-stall.md).

**Tests.** `TestSlotsAndBreaksAreThoseOfANaiveModel`, and "placed anew" in `TestSignalsBecomeBreaks`.
