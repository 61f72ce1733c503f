# With its default settings, Shaka sometimes skips more than a gap in HLS (open)

**Found by** CI, in which `TestGaps` failed now and then.

**Cause.** Two races inside Shaka, when it changes between backup regions at a gap. [gaps-in-players](../gaps-in-players.md#why-shaka-skips-a-slot-when-it-joins-during-a-gap)
has the traces, and the manifests that were tried: none avoids them and keeps the viewer's failover. The advised settings avoid both.

**Not fixed.** For a while the trial of the released Shaka allowed it to skip a minute, which hid the bug. Any skip past the limit of every other player is now
reported as this bug, and one of over a minute still fails. The trial must still play, cross the gap, repeat nothing and keep its limit on stalls.

**Test.** `TestGaps`, in the trial "joining during a gap". The bug shows about one time in fifty, and one in three when the page is short of a processor.
