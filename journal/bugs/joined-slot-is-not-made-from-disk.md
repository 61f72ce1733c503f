# A slot in which two time bases met lacked pictures if it could not be made from memory

**Found by** the fix of [a quick reconnect](quick-reconnect-loses-pictures.md). A model's second reading measured it.

**Cause.** Only live runs [joined two time bases](../joining-time-bases.md). A replay from disk read one, and a new process knew no anchor of the one before.

| When | Pictures lost in the test, of a slot's 50 |
|---|---|
| All three encoders stop in good order within the slot, and start again | 45. With no reconnect, all 50 of that slot were lost too. |
| A feed that does not conceal becomes late, and its anchor takes over 12 s because stores are away | 10 in one of three places of the stall, and none in the others |

**Fix.** A piece's label has its anchor, and says whether its sender then left. A replay holds its runs there as a live feed does, and goes on by the next stretch's anchors.
A late feed's pieces that are still to air become the new stretch's.

**Other forms** that the tests then found, and that are fixed too:

- After a restart, live runs padded a push's first slot although its first pictures were on disk, and no replay made the slot in which they started.
- A restart before the new push had its anchor forgot the join.
- A replay could start its runs from a keyframe of the stretch before, and so miss its own stretch's first.

A push that [ended while all encoders restarted](push-cut-by-a-restart-loses-its-end.md) was fixed later.

**Tests.** `TestAJoinedSlotIsMadeWholeFromDisk` and `TestARestartOfAllEncodersAroundAReconnectCostsNoPicture`.
