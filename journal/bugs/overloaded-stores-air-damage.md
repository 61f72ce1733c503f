# Overloaded stores can air damage that its site cannot see (open)

**Found by** a model, in reading what [an earlier fix](damage-of-the-same-size-airs.md) left, and shown in a test. It was not run on real processes.

**How it shows.** One site's copy is damaged, and shows no fault. Two whole copies come over `repair_after` later. Overloaded stores publish the damaged one, where others wait for up to a segment.

**Cause.** Under overload, queues use up the time that promise 5 leaves, and encoders are asked to hold their copies back. So the wait for a second payload is cut short.

**Tried.** [The whole wait](damage-airs-from-a-site-ahead.md) made 2 of 4,500 seeds late.

**Test.** `TestDamageThatOneSiteCannotSeeLosesOnOverloadedStores` is marked, and strict for stores that are not overloaded.
