# nginx served the cached media of an output that was removed

**Found by** a model-run test of the check of secrets before the cache. It also found that a hung packager held cached media for 9 s.

**Cause.** nginx takes 404 from `admission` as leave to serve, since older packagers have no such path. A packager said 404 for an output that it lacks. The check also had the timeout of ordinary requests.

**Fix.** A packager says 403 there, or 503 if its plan may be behind. The check waits a second, and its failures count only against the servers of second tries.

**Cost.** While a packager hangs, a request for cached media can wait that second.

**Test.** `TestACacheIsToldToAdmitNobodyToAnOutputThatIsGone`. The wait was measured with a stopped packager, at 1.0 s, and has no test.
