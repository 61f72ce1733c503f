# On a channel with parts, caches kept every blocking reload for a second

**Found by** a model-run recording of a cluster under faults. A viewer could be given an older playlist than it had seen.

**Cause.** The exception that lets a CDN share the wait for a part covered reloads of whole segments, and of parts that were long listed.

**Fix.** It then covered only a reload that names the newest part. That case was [a bug of its own](cached-reload-of-the-newest-part.md).

**Cost.** An ordinary CDN passes those other reloads on. The shipped nginx file still shares those of whole segments.

**Test.** `TestNoCacheKeepsAReloadOfPartsPastItsLease`
