# `archive salvage --yes` gave up segments that stores held

**Found by** a model-run test of the archive. Run across the end of a span, from 40 ms away, it wrote fillers for live segments. `repair` never restored them.

**Cause.** Stores were asked in turn. The holders said "open", the last said "decided, not here", and the union read as held nowhere. By reading, a copy that
had just failed a read, or an unmounted archive, passed for a loss too.

**Fix.** It asks again after seeing the span decided, and then asks every store and region for the bytes themselves. It refuses while a store doubts a copy or
an archive lacks its past. `verify` reports a filler whose segment somebody has, and `repair` restores it.

**Wrong guesses.** The race is narrow, and the first script passed 34 runs on code that still had it.

**Cost.** More requests for each run, and a wait of `wait_for_site` after a failed read. A store's `/slots` has two more fields.

**Test.** `TestSalvageGivesUpNothingThatAStoreMayHave`, `TestSalvageWaitsForAnArchiveThatMayBeUnmounted`, `TestALostSegmentIsGivenUpAndRepairedIfItTurnsUp`.
