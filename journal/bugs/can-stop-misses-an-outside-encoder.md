# `status --can-stop` did not see that an outside encoder had just stopped

**Found by** the model that fixed this [for Lockstep's own encoders](can-stop-misses-an-encoders-restart.md), and shown in a store's status.

**How it showed.** A site counted as fed for three segments after its outside encoder's last copy. So a script that restarted the three encoders in turn was not slowed, and a slot could be lost at all of them.

**Cause.** A store's status reports a hang-up only of connections that have carried progress reports, which an outside encoder does not make.

**Fix.** The command watches until each outside encoder of the other two sites has delivered a slot that began after it first asked. That needs nothing new of the stores, so it works during an upgrade.

**Not chosen.** Counting closed connections would refuse for ever beside an encoder that opens one for each request. A run's new name shows a restart only once the encoder is back.

**Cost.** With outside encoders the command takes one or two segments, and at most six, even without `--wait`.

**Test.** `TestASiteCannotStopJustAfterAnotherSitesOutsideEncoderHas`
