# Beside a tiebreaker, the slot in which a site dies is later on narrow links (open)

**Found by** comparing like with like in the simulator. The aim was a lag within 100 ms of three encoding sites', and the test that met it gave only the tiebreaker's cluster links twice as wide.

| Worst lag in ms, over each site's loss at three moments | Links of 2.5 times the bitrate | 5 times |
|---|---|---|
| Three encoding sites | 797 | 533 |
| The tiebreaker replaces the site with the earliest input | 1,508 | 679 |
| The middle one | 1,414 | 665 |
| The latest | 1,450 | 757 |

**Cause.** All of that slot must cross one link after the death. Two encoding sites that are left share it between both directions, and have a third of it already.

**Not fixed.** Only sending the media ahead would avoid it, which `standby: true` does and a tiebreaker is meant to spare.

**Test.** `TestLosingASiteBesideATiebreakerCostsWhatItDoesAmongThreeOnTheSameLinks`.
