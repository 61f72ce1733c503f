# Uploads took the room that is kept for repairs, when the next media file was made late

**Found by** `TestFullDiskRefusesInOrderAndRecovers`, twice on busy cores. A model tester then made it fail every time, by delaying the making of files.

**Cause.** Uploads were refused by the disk's free bytes, and repairs by the bytes that the log can still write. The first figure falls only when the next file has been made, in the background.
While that was late, uploads went on for a whole file more, which was all that repairs had.

**Fix.** A file counts as used from the moment that it is due. So every mark goes by the log's head: those for backlogs, the reserve and uploads, and the one at which the store makes room.
A measurement that overlapped the making of a file could also count that file's room twice, and now cannot.

**Cost.** None that we know of. With files that are made at once, the marks lie where they did.

**Test.** `TestEachPurposeGetsTheSameRoomHoweverSlowlyFilesAreMade`. The test that failed is unchanged.
