# A longer retention turned an ended, expired channel into a hole that never mended

**Found by** a model-run test of the archive. After a restart every region was degraded, and `salvage` listed expired segments as lost.

**Cause.** Two fixes met. The mender took all above the stores' floor to be at the stores, whatever its own mark of expiry said. The stores had begun to
free an ended channel's last windows, which the floor never passes.

**Fix.** The mark stands above the floor once every store has answered that it has no copy, and every region that it lacks one. A store that is silent proves nothing.

**Wrong guess.** Trusting the mark on any ended channel. A new archive would then give up what the stores hold whenever they failed to deliver it.

**Cost.** After each start a packager asks once more for those last spans, and needs all of their stores to answer.

**Test.** `TestALongerRetentionLeavesAnEndedChannelExpired`.
