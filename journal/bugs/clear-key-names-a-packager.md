# With no region `url`, a Clear Key MPD names a packager's own address (open)

**Found by** a model-run match day. Behind nginx, Shaka and dash.js could not reach it. Only built-in keys are affected.

**Cause.** Both players resolve a relative licence URL against their page, so the MPD needs an absolute one, and the plan has no other.

**Not fixed.** Taking it from the request's `Host` would make regions' MPDs differ. A `data:` URL would put the keys into the manifest. Refusing such a channel would stop clusters whose viewers do reach that packager, or use only HLS. Giving a region a `url` avoids it.

**Test.** `TestAClearKeyMPDNamesNoPackagersOwnAddress`
