# With one of two regions down, the disks filled and the other region listed only gaps

**Found by** a model-run test on real processes: 256 MiB disks, and one region killed.

**Cause.** Only the floor freed anything, and it needs two archives.

**Fix.** Under pressure a store gives up a copy that one archive and another store hold, so each segment stays at one site in place of three. That run now has
no gap in its 140 s. It is all that can be freed: a segment needs two places, and one archive is one. An outage of about three disks' worth still stops live,
[loudly](full-disk-leaves-one-archive.md).

**Test.** `TestTheLastStepsComeInOrderAndLeaveEverySegmentInTwoPlaces`, and the simulator's scene "one of two regions is down, and disks fill".
