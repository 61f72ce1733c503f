# A store that restarted behind an outside encoder voted for a gap early, if the source was behind the hosts

**Found by** the simulator's seed 7800024898 on `c35a30af`. A store voted for a gap 1.8 s after the slot's end, and not 3 s. All three sites' copies were short, so only a complete copy that followed those could have been lost.

**Cause.** The source had jumped back by 1.36 s, and the store had that on its disk. But the ingest adapter's clock began at the host's time, and an upload turns it back by only a sixteenth of its length.
So its first report put the store 1.24 s ahead of the source. The input then failed, and nothing corrected it.

**Fix.** The adapter's clock begins at the time that the store has saved, unless that is ahead of the host's. A frame moves it forward at once, so starting early costs nothing.

**What stays.** A store that has never known the source's time starts from its host's, which is [limit 5](../../docs/promises.md#limits).

**Test.** `TestARestartedStoreDoesNotForgetThatTheSourceIsBehind` fails without the fix.
