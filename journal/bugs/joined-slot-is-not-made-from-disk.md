# A slot in which two time bases meet lacks pictures if it cannot be made from memory (open)

**Found by** the fix of [a quick reconnect](quick-reconnect-loses-pictures.md). A model's second reading measured it.

**Cause.** Only live runs [join two time bases](../joining-time-bases.md). A replay from disk reads one, and a new process knows no anchor of the one before.

| When | Pictures lost in the test, of a slot's 50 |
|---|---|
| All three encoders stop in good order within the slot, and start again | 45. With no reconnect, all 50 of that slot were lost too. |
| A feed that does not conceal becomes late, and its anchor takes over 12 s because stores are away | 10 in one of three places of the stall, and none in the others |

While one site makes the slot live, its copy has them all.

**Why it is open.** The pictures are on disk. Pieces would have to record their anchors, and a replay would have to hold its runs as a live feed does.

**Test.** `TestAJoinedSlotIsMadeWholeFromDisk` is marked.
