# A control member whose clock is wrong misdates the calls that it takes (open)

**Found by** the model that gave each channel [its own time](../channels-own-time.md). With a clock 20 s fast, a break starts 20 s late. Blackouts and ends are dated in the same way.

**Cause.** The plan has the source's offset from the stores' clocks. A member adds that to its own clock, which it takes to be right.

**Not fixed.** Each member would have to measure itself against the others. That was not tried.

**Test.** `TestAMemberWhoseClockIsWrongDatesACallByTheChannelsTime` and `TestAMembersWrongClockDoesNotMoveABlackout` are marked. Each fails if its change is further off than the clock.
