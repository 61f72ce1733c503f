# The shipped nginx file delays the parts after a splice

**Found by** a model tester. The last of several viewers got such a part 0.3 s after the first.

**Cause.** The location for parts, whose waiters look again after 100 ms, did not match `cut/{slot}/{from}-{to}.m4s`.

**Fix.** It matches them, at no cost. The last viewer was then 0.01 s behind.

**Test.** `TestNginxTakesEveryNameOfAPartForOne`.
