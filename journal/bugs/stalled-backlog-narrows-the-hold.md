# After `recover`, a stalled backlog of a source that was ahead held back too few slots

**Found by** a model's reading of [the fix for backlogs](hold-takes-backlog-for-now.md), and shown in a unit test. It was not tried on real processes.

**How it showed.** A source ran 40 s ahead of the hosts. One store was away, and another lost its disk and recovered. Its outside encoder began to resend a backlog, and stalled.
The store then held back 20 slots too few, so slots that only the absent store knew could be decided again.

**Cause.** A time that had not gained on real time for two segments counted as settled. If no live copy bore it out, the store took the host's time, which is too early for such a source.

**Fix.** The wide hold lasts until a peer or Lockstep's own encoder states the time, or until copies have kept pace with it for two segments. One copy is not enough, since a backlog that goes on passes the stated time on its way.
A backlog that comes barely faster than real time is [a bug of its own](slow-backlog-narrows-the-hold.md).

**Cost.** While the only encoder stalls, live stays off as it does [with no input](guessed-hold-stalls-live.md).

**Test.** A hold [no longer narrows at all](unrecorded-lead-narrows-the-hold.md), and `TestNoLaterWordOnTheSourcesTimeMovesAHold` has replaced this fix's tests.
