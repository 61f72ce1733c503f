# Free room was counted in the wrong block size, and dials piled up on a paused store

**Found by** a model's review.

**Cause.** The count used the file system's preferred size of transfer. A link dialled again while earlier attempts were accepted and unanswered.

**Fix.** It uses the size that blocks are counted in, and an unanswered attempt delays the next.

**Test.** `TestRoomIsCountedInTheFileSystemsOwnUnit` and `TestPausedPeerIsNotFloodedWithDials`.
