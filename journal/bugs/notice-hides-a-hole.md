# A retention's notice hid holes and failures in `status`

**Found by** a model that tested the catalog on real processes. Two channels had lost spans in every region, and then a retention was shortened.

**Seen.** `status` named one of the two holes. After the change it named only the notice, which lasts a day.

**Cause.** A node shows one reason, and notices were checked first. Among channels the first by name won, so an old hole also hid that another channel could not be written.

**Fix.** Disagreements come first, then failures, holes and notices. A hole's line counts the channels that have one. The alerts were never affected.

**Test.** `TestAPackagerShowsItsArchivesWorstTrouble`.
