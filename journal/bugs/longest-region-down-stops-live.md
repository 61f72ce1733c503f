# Losing the one region with the longest retention stopped live, though two others archived

**Found by** a model-run test of the disks.

**Cause.** The [fix for short retentions](short-retention-counts-as-archive.md) left those archives out of every count, including the last steps of a full disk.

**Fix.** Those steps count a short archive for slots that have half of its retention left. With room to spare, a store still waits for the long one.

**Cost.** Once the disks have filled, the long-keeping region must be back before the others delete what it missed. Slots that are older than half the short
retention by the time the disk fills stay on it.

**Test.** `TestFullStoresCountShortArchivesWhileTheyKeepTheSlot`.
