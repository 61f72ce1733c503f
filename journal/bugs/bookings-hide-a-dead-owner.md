# While the plan kept changing, no packager took a dead one's channels over

**Found by** a model, in tracing one run in which a region's archive still lacked spans 140 s after a packager died. That run's logs were not kept, so this is a cause that fits it, and is not proven to be its cause.
With one-minute spans, a healthy second owner also writes a span up to 75 s after its end, and a span's first slot is then 135 s old.

**How it showed.** With a change of plan each second, the archive gained nothing for as long as that went on.

**Cause.** A second owner steps in once the first has missed two questions, which come a quarter of a span apart. Each new plan began that count afresh, and stopped the channels that it had already taken over.

**Fix.** The asking, and its count, go on across plans.

**Test.** `TestADeadOwnerIsRelievedThoughThePlanKeepsChanging`
