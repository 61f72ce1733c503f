# Stores that have little to spare take over 5 s to publish again after a pause (open)

**Found by** model-run drills and the simulator. In the scene "stores come back with little to spare", which allows for a window's work, about one seed in a hundred is still late.

**How it shows.** Every store is paused for 25 s, and its steady work takes 70% of its processor. Live is back after about 20 s. It came back by itself at every share tried,
from 50 to 90%, but at 90% it did not stay on time.
A site that returns to a lone survivor must fetch the window too: with small differing segments that took 7 s at 30%, 13 to 17 s at 45%, and 40 s at 60%.

Real processes show it when they are short of processors. The drill `two-down-one-back` failed once in CI, beside other work at a load of about 500: one channel came back after 6.7 s, where 2.4 is usual.
With one core for each drill, judge included, it failed in 6 runs of 15 on `57fe28e` and 3 of 15 on `6be89d1`. With two or three, none of 12 did.

**Cause.** A window's uploads and fetches must be done in the time that live leaves over. In the two late seeds that were traced, one step of a slot also waited up to 4 s behind uploads,
and the store first answered some 400 questions that packagers had sent during the pause.

In seed 8810000095 of that scene, two stores were still 5 s behind their messages 30 s after the pause, and both fetched the same slots from the third. Why each took itself for the receiver was not traced.
Of 450 seeds of the scene, 9 were late.

**Tried.** [Pacing](../overload-feedback.md), and [replies, arrears and the short window](../replies-and-arrears.md). Dropping the old questions was not built: by the simulator's costs they are a small part of the time.

**Narrowed by** [filling a pause from the offers that are there](../backlogs-and-priorities.md). Real stores with 750 small channels on two cores now take about 5 s, and took 12.
Simulated ones that are 70% busy still take 18 s. The window's own copies need 4 s of such a store, so only a smaller first window could close this.

[Putting off what a short window leaves out](../turns-and-windows.md) took real stores with 1,000 such channels from 16 to 20 s down to 6 or 7. The simulated ones still take 18 to 22 s.
[A cheaper core](../straight-path.md) left about a tenth as many late slots with those 1,000 channels.

**Test.** `TestStoresWithLittleToSpareComeBackFromAPause` is marked for the 5 s. It fails if they are not back in a minute.
`TestScenarios/two-down-one-back` is marked for lateness and 503s alone, and only if live is back within about 10 s.
