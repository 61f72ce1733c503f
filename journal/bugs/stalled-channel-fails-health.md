# One stalled channel failed `/healthz` on every packager

A model's review of the code found it. A load balancer would have dropped them all.

**Cause.** Health was that of the worst channel, which is the same everywhere.

**Fix.** It fails only when the packager hears no store, or lists nothing yet.

**Cost.** None.

**Test.** `TestHealthIsThePackagersOwn`
