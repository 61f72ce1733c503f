# Kept input was erased far beyond its limit

**Found by** a model's review of the design. On a disk that others had filled, three writes in one turn left 5 of 400 files, where 100 fitted.

**Cause.** The limit is a quarter of the free room and the tape's own. A file that was given up counted as neither until the next turn removed it, so each write saw a limit a quarter as large.
The test's disk worked its free room out from the tape's own count, and so hid that.

**Fix.** Files that await removal count as free. The test's disk counts the folder's files. It costs nothing.

**Test.** `TestADiskThatOthersFillCostsOnlyTheFilesBeyondTheLimit`.
