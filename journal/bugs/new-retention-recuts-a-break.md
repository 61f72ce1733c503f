# A change of retention cuts a long break's Periods anew (open)

**Found by** the model that fixed [a break's moving Period](breaks-period-moves-at-retention.md), as that fix's cost.

**Cause.** A break that outlasts the retention gets a new Period at multiples of what the plan keeps. Those are worked out from the present plan, so a change moves segments that are already listed into other Periods. That breaks promise 3.
It takes an output that splits, and a break that has lasted about as long as the shorter retention.

**Not tried.** Storing that length with the break.

**Test.** `TestABreaksPeriodOutlastsAChangeOfRetention` is marked.
