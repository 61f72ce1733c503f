# A recorded match answered 503 once its stores were gone

**Found by** a model, on real processes, while it fixed [the archiving of such a match](dead-stores-keep-a-match-unarchived.md). All three stores were killed just after the end, and the packagers restarted.

**Cause.** Until a match was archived, a packager learned its end and its last window only from stores. Without the end, the archives could not vouch for it either.

**Fix.** A packager whose channel stands still past its planned end asks the archives for their note of the decided end, and lists the last window from them. In the same test, all four packagers then played the match, with the same playlists as before.

**Cost.** One read of each archive a second, while a channel is in that state.

**Test.** `TestAMatchWhoseStoresAreGoneIsListedFromTheArchives`
