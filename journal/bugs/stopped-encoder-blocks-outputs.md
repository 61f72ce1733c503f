# An encoder that was drained and stopped kept DVR and delayed outputs at 503 after an outage

**Found by** a model-run test of [an unreleased fix](moved-channel-loses-its-backlog.md), which caused it. An encoder was drained and stopped by the manual. Later the channel's stores and encoders were down for 20 s. Live was back in 1 s, but outputs with a `window` or a `delay` answered 503 for 5 minutes.

**Cause.** A store that started waited `wait_for_site` for every encoder that may have had the channel. The fix had counted that cost for archives alone.

**Fix.** A drained encoder gets only 10 s to speak. Once it has listed a backlog, it is waited for as any other.

**Since.** That lost [a drained encoder's backlog](drained-encoders-backlog-is-a-gap.md), and did nothing for [a dead one](dead-former-encoder-holds-outputs.md). [The record of former holders](../former-holders.md) has replaced it.

**Test.** `TestAnEncoderThatHasBeenReleasedHoldsUpNoOutput`.
