# A slot that is under way when the source jumps back can become a gap, though a site got every frame (open)

**Found by** the simulator, in 1 of 100,000 fresh seeds. `bdb2e95` fails on it too. It has not been shown on real processes.

**How it shows.** In seed 3100080288 the source jumps seven times, twice back by over 15 s, and the encoders neither resend nor make statements. A slot that had begun before the second of those
comes round again, and no site offers a copy of it.

**Cause.** Not traced, and no fix has been tried.

**Test.** `TestASlotThatTheSourceJumpsBackOverIsNoGap` is marked.
