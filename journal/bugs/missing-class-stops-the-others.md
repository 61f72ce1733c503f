# A class that a CPIX file lacked stopped the others' rotation, or their start

**Found by** a model-run test of a file with no HD key.

**Cause.** One class's failure was the whole answer's, and after a failure a store asks only for the most urgent period.

**Fix.** The store takes the other classes' keys, goes on to later periods, and asks again for the missing class. It does not if that class has a key in the period before, since its tracks would go off air. All the last keys then go on, as they do when a SPEKE server's answer is incomplete.

**Cost.** Each such period is looked up again every 4 s.

**Test.** `TestAClassThatAFileLacksHoldsUpNoOther`, `TestAClassThatAFileLosesStaysOnAir`.
