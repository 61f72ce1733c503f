# Stores that had been paused did not wait for an encoder that crashed meanwhile

**Found by** a model-run test of the spool, on real processes. A channel's stores were paused, its encoders crashed and were mended, and started again 8 s after the stores went on. Every spooled slot became a gap.

**Cause.** A store waited for slots from before its start, or [that the encoder's last report listed](crashed-encoders-backlog-is-given-up.md). A report from before the pause listed none of them.

**Fix.** An encoder that was speaking until the store's last pause is taken to owe the slots of that pause, until it speaks again. One that had gone before holds up nothing.

**Cost.** If it stays down, archives and DVR and delayed outputs wait `wait_for_site` for the slots that no other site has.

**Test.** `TestAnEncoderThatCrashesWhileItsStoreIsPausedIsWaitedFor`.
