# After `recover`, a stalled backlog of a source that is ahead holds back too few slots (open)

**Found by** a model's reading of [the fix for backlogs](hold-takes-backlog-for-now.md), and shown in a unit test. It was not tried on real processes.

**How it shows.** A source runs 40 s ahead of the hosts. One store is away, and another loses its disk and recovers. Its outside encoder begins to resend a backlog, and stalls.
The store then holds back 20 slots too few, so slots that only the absent store knows could be decided again.

**Cause.** A time that has not gained on real time for two segments counts as settled. If no live copy bears it out, the store takes the host's time, which is too early for such a source.
By the code, a backlog that comes at under 1.25 times real time is believed too. Two trials of that in the same rig did not show it.

**Not tried.** The store could keep the wide hold until a peer or Lockstep's own encoder states the time. After a stall, live would then [stay off for `max_source_skew`](guessed-hold-stalls-live.md), also with a source that is on time.

**Test.** `TestAHoldDoesNotTakeAStalledBacklogForTheTimeOfASourceThatIsAhead` is marked. The hold must still reach the hosts' time.
