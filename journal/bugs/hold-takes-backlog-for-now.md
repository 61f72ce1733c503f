# A recovery took a resent backlog for the source's time, and held back too few slots

**Found by** a model's reading of [the hold for a source that is ahead](hold-misses-source-ahead.md), and shown in a unit test. It was not tried on real processes.
A store recovered while a peer was down, and its encoder then resent 40 s of backlog. The hold ended at once, so slots that only the absent store knew could be decided again.

**Cause.** The store narrowed its hold on the first stated time. For an outside encoder that is the newest frame that ingest has had, which after a lost disk is the oldest of the backlog.

**Fix.** A stated time counts once it has not gained on real time for two segments. One that no live copy or peer bears out counts as no earlier than the host's, since a backlog may stall.

**Wrong guesses.** To widen the hold as the time rises: each slot is voted on as it arrives, before that. Never to go below the host's time: a source that is behind would keep live off for as long.

A [stalled backlog](stalled-backlog-narrows-the-hold.md) and a [slow one](slow-backlog-narrows-the-hold.md) are bugs of their own.

**Cost.** The wide hold lasts up to two segments after the first word.

**Test.** A hold [no longer narrows at all](unrecorded-lead-narrows-the-hold.md), and `TestNoLaterWordOnTheSourcesTimeMovesAHold` has replaced this fix's tests.
