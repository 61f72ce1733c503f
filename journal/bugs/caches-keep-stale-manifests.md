# CDNs could keep a stale manifest, and the shipped nginx file lost to Debian's default site

A model's reading of vendors' documents found the first, and a run on Debian the second.

**Cause.** `no-cache` came with no `max-age` and no `stale-if-error=0`. The nginx server had no name, so the default site took
every request.

**Fix.** Manifests carry all three directives. The nginx server matches any name that no other has. A cache that ignores or
overruns the headers stays a limit, since it answers without asking.

**Wrong guesses.** `default_server` made nginx refuse to start until the default site was removed.

**Cost.** None.

**Test.** `TestCachesMayKeepOnlyWhatCannotSendAViewerBack`, `TestOneChannelsRefusalsMoveNoOtherChannel`
