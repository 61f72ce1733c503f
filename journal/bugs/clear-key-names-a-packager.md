# With no region `url`, a Clear Key MPD named a packager's own address

**Found by** a model-run match day. Behind nginx, Shaka and dash.js could not reach it. Only built-in keys were affected.

**Cause.** Both players resolve a relative licence URL against their page, so the MPD needs an absolute one, and the plan has no other.

**Fix.** Such an MPD holds its licence, as a `data:` URL. That shows nobody more, since whoever may get the MPD may ask for its licence. Keys that rotate are [a bug of their own](rotating-clear-key-names-a-packager.md).

**What failed.** Giving each AdaptationSet only its own key. dash.js then never started. With all of the Period's keys, it and Shaka played live and a recording in Chromium, with no settings.

**Cost.** A packager without the wrapping key answers 503 for that MPD. A Shaka that is playing must reload to get a class that is added later.

**Test.** `TestAClearKeyMPDNamesNoPackagersOwnAddress`
