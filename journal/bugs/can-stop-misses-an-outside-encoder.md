# `status --can-stop` does not see that an outside encoder has just restarted (open)

**Found by** the model that fixed this [for Lockstep's own encoders](can-stop-misses-an-encoders-restart.md), and shown in a store's status. It was not tried on real processes.

**How it shows.** A site counts as fed for three segments after its outside encoder's last copy. So a script that restarts the three encoders in turn is not slowed, and a slot can be lost at all of them.

**Cause.** A store's status reports a hang-up only of connections that have carried progress reports, which an outside encoder does not make.

**Not tried.** Counting closed connections would refuse for ever beside an encoder that opens one for each request. A run's new name would show the restart, but only once the encoder is back.

**Test.** `TestAStoreSaysThatAnOutsideEncoderHasRestarted` is marked.
