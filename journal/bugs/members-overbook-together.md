# Bookings that were sent to different members at once could overbook a node

**Found by** a model's reading of the code.

**How it showed.** Two members each gave away the last room.

**Cause.** Each counted only its own bookings that were under way, and no condition of the change covered the room.

**Fix.** While a node is under a third full, all three members may book at once. Beyond that a member needs the turn, which is a record in the log on which every booking depends. Taking it makes the others' bookings stale, so they are validated again.

**Not chosen.** A condition on all of a group's channels, which allows one booking for each commit even at one member. A new kind of key, which members of `1de96a6f` would judge differently. A receipt, since one that is written twice is forgotten at different times by members that have restored a snapshot.

**Cost.** When several members compete for scarce room, a booking may wait up to a second for the turn. In one run of 900 bookings by 24 clients at three members, the slowest took 0.66 s, against 0.25 s on `1de96a6f`.
The nodes had room for 224, and that release took 225.

**Tests.** `TestBookingsAtTwoMembersAtOnceDoNotShareTheLastRoom` and `TestManyBookingsAtTwoMembersTakeNoMoreRoomThanThereIs`.
