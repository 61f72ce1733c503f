# A change that two stores had accepted could stay pending for good

The simulator found it, in 1 of 15,000 seeds of cluster files.

**Cause.** A third store had a higher number for the file in use. The two went up to it, and their pending file then looked older.

**Fix.** A store numbers its pending file above the one in use again.

**Cost.** None.

**Test.** [The control log](../plan-in-the-log.md) has since replaced this mechanism. The same fault is tried there by `TestAppliesInARowStandAndARefusedOneNeverComesIntoForce`.
