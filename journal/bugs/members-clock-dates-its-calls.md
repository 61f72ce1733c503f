# A control member whose clock is wrong misdates the calls that it takes (open)

**Found by** a model's reading of [the channel's own time](../channels-own-time.md). Through a member that is 20 s fast, a blackout "at once" starts 20 s late.

**Cause.** The plan has a source's lead over the hosts' clocks, and a member adds that to its own.

**Not fixed,** and no fix has been tried. A member would have to measure its clock against the stores'.

**Test.** `TestAMembersWrongClockDoesNotMoveABlackout`
