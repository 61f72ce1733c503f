# A group could leave the file only with its archived channels' recordings

**Found by** a model tester, who followed the manual's steps for removing a group. With `group: b` the file was refused, and so it was with any other group. Leaving the match out deleted it.
Also, `place --vacate` exited with 0 though it left the bookings in the group.

**Cause.** The rules on which stores and encoders may take a channel over were applied to archived ones, which no node runs. A booking cannot move before its start, and `place` passed over it in silence.

**Fix.** An archived channel may name any group. `place --vacate` makes the other moves, names the channels that stay, and exits with 2.

**Tests.** `TestAGroupLeavesTheFileThoughAnArchivedChannelWasMadeThere`, `TestVacatingAGroupNamesTheBookingsThatStay`
