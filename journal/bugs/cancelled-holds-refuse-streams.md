# Cancelled blocking reloads took the places of new HTTP/2 requests

**Found by** a model-run test of viewers. After 150 held requests were cancelled, 50 of the next 150 were refused.

**Cause.** A cancelled request stayed among the 250 streams until its hold ended, so that resets could not pile up without bound.

**Fix.** Only open streams count towards the 250. With the cancelled ones, a connection may have 1,000.

**Cost.** One connection can have four times as many requests held.

**Tests.** `TestResetStreamsTakeNoPlaceOfOpenOnes`, `TestResetStreamsAreBoundedUntilTheyAreAnswered`
