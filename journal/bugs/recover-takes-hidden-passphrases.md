# `recover` made real passphrases of those that an encoder's share hides

**Found by** a model-run test of recoveries, on real processes. It came with [the fix that gave an encoder only its site's secrets](defaults-were-open.md).

**How it showed.** Only encoders had a booking. After `recover`, two sites' inputs had the public text `hidden-from-readers` as their passphrases.

**Cause.** One encoder's record was adopted as it was.

**Fix.** The shares' secrets are joined first. One that nobody has at the record's revision is taken from an earlier record or the operator's file, or else is made random. `recover` then names the channel.

**Test.** `TestARecoveryFromEncodersJoinsTheirSecretsAndNamesThoseThatNobodyHas`
