# The tests' low-latency hls.js stalled whenever a busy machine made it change rendition

**Found by** `TestPartsReachTheScreenSoonThroughFaults`, once on saturated cores. Before any fault, hls.js gave up a load, and then stalled for 3.9 s at a segment's end.

**Cause.** To give up a load is to change rendition within a segment, after which hls.js 1.7.5 [may stall by a fault of its own](../hlsjs-stall-after-a-switch.md). The manual says so, and gives a workaround, which the tests' player lacked.
A model ran that test's channel with no fault, and made the player change rendition in every fourth segment for 80 s.

| hls.js | Stalls |
|---|---|
| With the test's settings | 4, of 1.3 to 4.4 s, each at a segment's end |
| With the advised settings, beside it | None |
| With the workaround alone, in two pages | None |

**Wrong guess.** That the synthetic encoder's 30000/1001 frames a second do not show it. They did not in twelve runs, with the changes that hls.js makes by itself on a quiet machine.

**Fix.** `QuickHLSJS` has that one workaround, and none of the other advised settings. No limit is changed, and one wait for media still fails the test.

**Cost.** None.
