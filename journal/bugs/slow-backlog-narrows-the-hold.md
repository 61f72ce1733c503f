# After `recover`, a backlog that barely gained on real time held back too few slots

**Found by** the model that fixed this [for a stalled backlog](stalled-backlog-narrows-the-hold.md), and shown in a unit test. It was not tried on real processes.

**How it showed.** One store was away, another had no input, and the third lost its disk and recovered. Its outside encoder resent 40 s of backlog at 1.1 times real time.
The store narrowed its hold to the backlog's time, so 20 slots that only the absent store knew could be decided again.

**Cause.** The hold depends on the source's time before the loss, and the store inferred that from input after it. No length of watching tells a backlog at real time from a late source.

**Fix.** The plan [records each source's offset](../channels-own-time.md), and a hold never ends below the time which that gives. The leader goes on measuring, and may take the backlog for the source too.
So whenever the offset falls, the record also keeps how far the source may have come, as `reached`.

**Wrong guess.** The marked test had stopped showing the bug, since its surviving store knew the backlog's slots. They are now known only to the absent one.

**Cost.** If the plan does not know that a source is late, as before the version gate opens, a recovery that has not heard every node keeps live off for that much longer.

**Test.** A hold [no longer narrows at all](unrecorded-lead-narrows-the-hold.md), and `TestNoLaterWordOnTheSourcesTimeMovesAHold` has replaced this fix's tests.
