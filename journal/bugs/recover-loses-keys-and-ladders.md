# `recover` loses the idempotency keys and unused ladders that are newer than its image (open)

**Found by** a model-run test of restores and rebuilds.

**How it shows.** No member with the latest changes survives, so `recover` takes them from the nodes' shares. A call that is then repeated under its key is made again, which can fire an ad break twice or undo a later change.
A ladder that no active channel uses is gone. `recover` [names the revisions](recover-vouches-for-too-much.md).

**Cause.** Shares have neither receipts nor such ladders.

**Meanwhile.** Put those ladders again, and have the scheduler read a channel before it repeats a call from that time.

**A fix** needs both in some nodes' shares, which changes their format and makes those nodes write for every call. It has not been tried.

**Tests.** `TestARecoveryFromSharesKeepsIdempotencyKeys` and `TestARecoveryFromSharesKeepsUnusedLadders`
