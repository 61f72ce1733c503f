# A control member whose clock was wrong misdated the calls that it took

**Found by** the model that gave each channel [its own time](../channels-own-time.md). With a clock 20 s fast, a break started 20 s late. Blackouts and ends were dated in the same way.

**Cause.** The plan has the source's offset from the stores' clocks. A member added that to its own clock.

**Fix.** Each member reads the others' clocks every second, and goes by the median of the three. The witnesses stand in for a silent member. That time dates calls, entries, mending and moves.
A reading is an interval as wide as its round trip, and counts by its nearest end, so a slow answer moves nothing. It is carried forward by monotonic time, so a step of the member's own clock has no effect.

**Not chosen.** A time in the nodes' reports of their load. Those go one way, so a member that had been paused would take old reports for slow clocks.

**Cost.** Each member makes one small call a second to each other member and witness.

**Tests.** `TestAMemberWhoseClockIsWrongDatesACallByTheChannelsTime`, `TestNoOneClockOrSlowAnswerMovesAMembersTime` and `TestAMemberWhoseClockIsWrongTakesTheOthersTime`
