# `/live/`, removed secrets and departed nodes got round the guards

**Found by** a model's review of the manual's limits.

**Cause.** `/live/` was always served, nginx only keyed its cache by the secret, and any node's certificate got every passphrase.

**Fix.** `/live/` must be named, nginx asks a packager, nodes outside the plan are refused, and an encoder gets only its site's secrets. Stores that have left [came later](removed-node-gets-secrets.md).

**Cost.** One more cache lookup for each request for media, which was not measured.

**Test.** `TestLiveBypassesAnotherOutputOnlyIfThePlanNamesIt`, `TestAnEncoderGetsOnlyItsSitesPassphrasesAndNoneOnceItHasLeft`.
