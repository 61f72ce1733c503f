# With a late source, nothing was mended in a match's last seconds

**Found by** a model, when it ran the tests of mending with the source 40 s late and early.

**How it showed.** A store and an encoder that died 30 s before the end were not replaced. With an early source, a match that had ended was mended as if it ran.

**Cause.** The mender, the calendar of bookings and the check of a reassignment all took the end by the hosts' clocks.

**Fix.** They go by the channel's own time. A late match keeps its room until it has really ended.

**Tests.** `TestAMatchIsMendedUntilItsEndByItsOwnTime` and `TestAStoreIsReplacedUntilTheChannelsOwnEnd`
