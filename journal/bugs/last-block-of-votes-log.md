# A bad last block of the votes log silently lost a vote, so a slot could get two outcomes

**Found by** a review of the promises. The manual admitted it as a limit.

**Cause.** A bad last frame looks exactly like a write that a power cut tore, which nobody was told of.

**Fix.** Each write is followed by its echo, from the next free block and within the same sync. Either one is enough. Two cases cannot be fixed, since the disk
is then that of a plain restart: both frames lost, and a whole disk rolled back. Any witness in reach catches those, and waiting for both peers at every start
would stop publishing whenever one site is down.

**Cost.** Twice the bytes in the votes log, and so twice the checkpoints; the time was not measured. Frames have a version 2, and version 1 is still read.

**Test.** `TestNoBadBlockSilentlyLosesAWrite`.
