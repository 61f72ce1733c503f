# With the advised settings, Shaka could play parts with a quarter of a second in hand

**Found by** `TestPartsReachTheScreenSoonThroughFaults`, once, on five cores of its own. One Shaka ran dry before any fault, and no other player did.

**Cause.** Shaka 5.3.8 fixes its live edge at its first playlist, and counts the part that is only hinted. So that edge is 1.15 to 1.65 s behind the source, by when in a part the viewer joined.
The manual advised a `targetLatency` of 0, and the default tolerance then leaves a viewer anywhere from that edge to 0.5 s behind it. Parts reach its buffer about 0.8 s after their first picture was made.
A viewer at the edge therefore had 0.4 s in hand, where hls.js has 0.85 s. The failed run did not record its buffer, so that it was such a viewer is inferred.

| `liveSync` | Viewers | Least media in hand, for each viewer |
|---|---|---|
| Target 0, for 75 s, with ten cores for twelve pages | 10 | 0.46 to 0.88 s |
| The same for 170 s, with fourteen pages | 13 | 0.23 to 0.77 s, mostly while they were still starting |
| Target 0.35 and tolerance 0.05, for 80 s after 20 s to settle, with five cores for five pages | 10 | 0.84 to 1.13 s, at delays of 1.69 to 1.99 s |

**Fix.** [The manual](../../docs/low-latency.md#players) advises the last row, and the tests' Shaka has it. A viewer that starts too near slows down, and one that starts late catches up 0.1 s further than before. No limit of a test is changed.

**Cost.** A viewer who would have been nearest is 0.3 s further behind.
