# A sender that was back within a segment lost the rest of it

**Found by** the author of pushes, by reading. The segment repeated the old push's last picture, with silence. The new push's pictures and sound up to its end were in no recording.

**Cause.** The slot in which a push ended was padded at once, and the next anchor started with the slot after it.

**Fix.** The runs are held until the slot's end, and go on with the new push. Where that cannot be done, the voters move the new push on to the first free place. See [joining time bases](../joining-time-bases.md).

**Other forms** that the tests then found, and that are fixed too:

- A sender whose timestamps ran on got no new anchor, and lost the rest of the slot in which it left and all of that in which it returned.
- A push that began with a burst had its first pictures put where the old push's last ones were.
- After a push of under a second, the next one's timestamps stepped back too little to count as a jump.

**Tests.** `TestASenderThatIsBackWithinItsSlotLosesOnlyItsAbsence`, `TestAReconnectCostsNoPicture`, `TestAQuickReconnectCostsNoPictureThroughAFault` and `TestASenderThatKeepsReconnectingLosesNoPictureAndKeepsTime` have three transcoders and their voters on a fake clock.
`TestAHeldSlotGoesOnWithTheNextSender` has real ffmpeg.
