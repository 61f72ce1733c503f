# A season of pushed bookings took the API away

**Found by** a model tester, on real processes with one core for each store.

**How it showed.** After an `apply` of 13,000 bookings with pushes, every call got 503 or no answer for minutes, and stores used up to 3.3 GB.

**Cause.** An encoder's share has other sites' secrets taken out. That was done anew for each request, under the log's lock. The encoder gave up after 3 s and asked the next node, and nobody stopped the work that it had left.

**Fix.** Each node remembers an item's screened forms for as long as its value is the same, within 128 MiB. The work is done outside the log's lock, one item at a time, and stops when its caller has gone.
So a request that times out leaves less for the next.

**What is left.** With all eight processes on three cores of a busy machine, the finder's script still fails. Before, none of 8 calls was answered within 10 s, and stores used 2.8 to 3.1 GB.
In three runs since, 2 to 4 of 14 to 17 calls succeeded, most others got 503, and stores used 1.2 to 1.7 GB. Screening has left the profile. The cores go to what every node spends on a booking that is far off, which is a fault of its own.

**Cost.** That memory, on nodes that encoders ask.

**Test.** `TestAnItemIsScreenedOnceAndNotForACallerThatHasGone`.
