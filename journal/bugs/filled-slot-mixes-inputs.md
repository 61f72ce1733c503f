# A slot's sound and pictures can be from different inputs (open)

**Found by** reading, and reproduced with three stores on a fake clock.

**How it shows.** One site has the primary's pictures for a slot, and no sound. The other two have lost the primary, and fill both tracks from the backup.
The primary's pictures are published with the backup's sound. The reverse happens too. If both inputs carry one programme, the sound is off by the difference between their delays.
The filled track is reported as an incident. A pinned channel fills nothing, so it gets a gap instead.

**Cause.** An encoder fills only slots of which its active input has made no track, so one site's copies never mix. But the stores decide each track by itself,
and in each the active input's copy ranks first.

**Not fixed.** It is no limit, since the stores could learn all that they need. These options were reasoned through, and none was built.

| Option | Against it |
|---|---|
| Rank the inactive input first in every track, if only it has them all | The active input's pictures can have two offers before any store hears that its sound is lost. It only narrows the bug. |
| Offer no track until the site has made them all | Each track of a channel with a backup waits for the slowest, in every slot. If that site is cut off between two offers, the slot still mixes. |
| Offer a filling copy only once no track can choose the active input's | This is safe, and costs a healthy slot nothing. It needs a durable promise from two stores that covers all of a slot's tracks. Where it cannot be given, the lost track is a gap. |

The last is the one to build.

**Test.** `TestASlotsTracksAreFromOneInput` is marked. It accepts one input for both tracks, or a gap in the lost one.
