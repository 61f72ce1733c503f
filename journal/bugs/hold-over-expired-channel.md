# A hold over an ended channel that has expired raises an alarm that cannot be repaired (open)

**Found by** a model-run test of holds, in three runs of three. Nothing is lost.

**How it shows.** A channel ends, and expires in every region. A hold is then put over it. `archive verify` exits 1 with broken objects, which `archive repair` cannot mend.
Every packager is degraded, and logs that recordings are missing. The live playlist answers 200, though every segment answers 410.

**Cause.** An ended channel's last index outlasts its media. `audit/held.go` takes an index inside a hold as proof that its objects were kept, and `mend/held.go` appears to do the same.
The playlist's answer has not been traced.

**Suggested fix, not tried.** Record that retention has deleted the last span's media, and let both checks count that span as expired under a later hold.
Excusing every last span with no media would hide a real loss of what is held.

**Test.** `TestAHoldOverAnEndedChannelThatHasExpiredFindsNothingBroken` shows `verify`'s findings.
