# A drained encoder that starts over 10 s after the stores loses its backlog to gaps

**Found by** the model that [shortened the wait for a drained encoder](stopped-encoder-blocks-outputs.md), which left it. It needs an outage while that encoder still has a backlog, and no other site to have the slots. Clips get them as late copies.

**Cause.** A store that starts cannot tell a drained encoder that was stopped for good from one that is slow to start.

**Tried.** Waiting `wait_for_site` for it kept outputs at 503 after every outage.

**Fix.** By [the record of former holders](../former-holders.md), an encoder is waited for until it says that it holds nothing more, drained or not. The 10 s are gone.

**Test.** `TestADrainedEncoderThatStartsLateKeepsItsBacklog`.
