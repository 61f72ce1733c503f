# A control member drops a lost change without an alarm if it never heard of the commit (open)

**Found by** the model that fixed [the wider bug](restarted-member-drops-a-change.md), in a test of three members.

**How it shows.** The leader confirms a change that only it and one follower have. The follower stops before it hears that the change is committed, which takes 20 to 40 ms. The leader is restored without `--restored`, and goes on with the third member.
When the follower returns, its entry is overwritten, and there is no alarm.

**Cause.** To the follower, the entry looks like one whose call got 503.

**Not tried.** Confirming only once two members have recorded the commit, which costs each change another round trip.

**Test.** `TestAFollowerKeepsALostChangeThoughItStoppedAsThatWasConfirmed` is marked. The follower must still rejoin the log, and one that runs for another second must keep the change.
