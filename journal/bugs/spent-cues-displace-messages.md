# After 32 breaks, programme starts were no longer listed

**Found by** a model-run test of feeds on real processes. It lasted until the channel had an hour with no cue.

**Cause.** A store keeps 64 cues, and dropped messages first, even to keep cues whose breaks were long over. Its 64 decided breaks had the same rule.

**Fix.** It first drops the cues whose slots are all decided, and the breaks that have ended. A cancel stays for as long as what it cancels.

**Cost.** None.

**Tests.** `TestAMessageIsListedOnceAfterAnyNumberOfBreaks`.
