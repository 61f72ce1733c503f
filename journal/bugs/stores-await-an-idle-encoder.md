# Restarted stores waited five minutes for an encoder that was running and had nothing for them

**Found by** the simulator, in 50 of 40,000 fresh seeds. A channel ended just after an outage of all stores, and its old slots were still undecided over a minute after the last fault. Archives and `start=` playlists waited with them.

**Cause.** [The wait for a spool](stores-start-before-the-spool.md) ends when the encoder speaks. An encoder whose channels were all over made no post, and a store kept no trace of an empty one.
In most of those seeds, the encoder had the habit of making no progress reports, so it could never have ended the wait.

**Fix.** An encoder keeps making empty posts to the last store of each ended channel in its share, and a store notes every post. An encoder that makes no reports stands for an outside one, and is waited for as those are.

**What let it through.** No large sweep of fresh seeds had been run since that wait was added.

**Cost.** Five empty posts a second, while an ended channel is all that an encoder has for a store.

**Tests.** `TestStoresAwaitNoSpoolOfAnEncoderThatHasNothingToSay` and `TestTheLastStoreOfAnEndedChannelHearsThatNothingIsLeft`. All 50 seeds passed after the fix.
