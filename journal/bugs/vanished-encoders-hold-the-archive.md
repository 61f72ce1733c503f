# Encoders that vanished held up the archives for their whole `keep`, though another was back

**Found by** a model-run test of [the fix for long cuts](long-cut-loses-all.md). With `keep: 1h`, all three encoders vanished, and one was back after 40 s.
At 420 s, `start=` across the outage still answered 503, and the archive had gained no file. Nothing was lost.

**Cause.** The two other stores waited for their encoders with no bound but `keep`, and one site cannot make a gap alone.

**Fix.** Once another site's encoder has been on time for `wait_for_site` without a break, a store stops waiting for its vanished one, as it would for an absent site.
It goes on waiting while any site that is on time has yet to say "no copy": that one may be working off a backlog.

**Cost.** With a `keep` that is longer than `wait_for_site`, what only a cut-off encoder has is lost if it stays away that long after another is back. Raise `wait_for_site` with `keep`.
The defaults are not affected. A store's restart begins the wait again.

**Since replaced** by [one key for silence](../silent-encoders.md), under which no store reads an encoder's connections.

**Tests now.** `TestAWaitThatIsLongerThanWaitForSiteHolds`.
On real processes, in one run, the playlist answered and the archive grew between 320 and 345 s.
