# A drained site's pictures aired if the only other fed site was slow

**Found by** a model's [comparison of two releases' promises](../promises-compared.md). In a test of three stores, uploads that were 0.7 s late were enough.

**Cause.** A site whose uploads queue ejects itself as a sender, as one with no input does. Routes took a drained sender before an ejected one.

**Fix.** A route takes a slow sender before a drained one. A site that is delivering stays the sender if only a drained one could replace it, and is waited for until the slot's deadline.

**Cost.** During a drain, live is as late as the slow site. One that is [over a segment late](drained-site-beats-a-late-one.md) needed a fix of its own.

**Test.** `TestASiteWhoseUploadsQueueStillComesBeforeADrainedOne`.
