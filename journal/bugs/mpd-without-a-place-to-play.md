# The MPDs of delayed outputs and of short windows did not list the place to play

**Found by** a model-run test of viewers and outputs.

**Cause.** A delayed MPD kept the channel's `availabilityStartTime`, so all that it listed had expired. A window was only held to HLS's three segments, while DASH players stay five behind.

**Fix.** The delay is added to `availabilityStartTime` and `publishTime`, with `start=` too. An MPD lists at least six segments. HLS is left alone, since a longer window would lower its media sequence at the upgrade.

**Cost.** `lockstep check` now expects the later clock, so it must be as new as the packagers to check a delayed output.

**Tests.** `TestADelayedOutputsMPDRunsOnAClockThatIsAsLate`, `TestAShortWindowsMPDListsThePlaceToPlay`
