# Disks that have shrunk to under six spans can stay full (open)

**Found by** a model, as an assumption of [the reserve](../room-to-finish-a-span.md#why-it-ends). It was shown only in the simulator.

**How it shows.** The sites are cut off from each other, and fill their disks with undecided slots. Other files then take the reserve. When the links return, live does not.

**Cause.** Deciding the first span takes room at two sites, and only archiving a whole span frees any.

**Not tried.** Archiving part of a span, which needs a new format, and frees nothing while no slot is decided.

**Test.** `TestDisksThatHaveShrunkEmptyAgain` is marked.
