# A few simulated runs pass three segments, for reasons that are not known (open)

**Found by** the simulator: 3 of 100,000 fresh seeds, which `bdb2e95` fails too, and 1 of 5,000 with subtitles. Each run ends at its first late slot, so how late it would have been is not known.

**Cause.** Not traced, and no fix has been tried.

**Test.** `TestTheSeedsThatASweepFoundLateAreOnTime` is marked.
