# Some calls ignored `If-Match`, or a parameter that could not be read

**Found by** a model that compared the product with the libraries and standards that it relies on.

**How it showed.** A stale `PATCH /v1/channels` undid an extension. `?outputs=uk;ie` ended another blackout, and `?dry_run=true;` made the change.

**Cause.** Each handler had to remember the check. Go's `URL.Query` drops malformed pairs, and `Get` all values but the first.

**Fix.** The code that commits checks the preconditions of any call that has not. A malformed or repeated parameter is refused, and so is a body on a call that would ignore it.

**Wrong guess.** That a change of several channels may take any listed ETag for any of them. Channels that changed together share one, so each needs its own entry.

**Tests.** `TestOneChannelsETagDoesNotVouchForAnother`, `TestEveryCallHonoursAStaleIfMatch` and `TestACallWithAParameterThatWouldBeDroppedIsRefused`.
