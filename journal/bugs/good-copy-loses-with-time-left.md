# A black copy airs though a good one comes in time to be listed (open)

**Found by** a model's second reading of [a limit's argument](what-sites-cannot-judge.md), and shown in a test of three stores.

**How it shows.** Segments last 2 s, and two sites are black. The third site's good copy comes 3.8 s after the slot's end, and a black one is published. Promise 5 allows 6 s.

**Cause.** The wait for a better copy ends at 1.5 segments, though a gap [can wait until 4.75 s](restarting-site-given-up.md). By the code, overloaded stores also wait only `repair_after` to check a copy that shows no fault.

**Not tried.** Waiting as long as a gap does. Live would trail by that much more when the third site's encoder has just died.

**Test.** `TestAGoodCopyThatCouldBeListedInTimeBeatsTwoBlackOnes` is marked. One of the copies must be published.
