# Slow syncs made gaps if only one site was fed

**Found by** the simulator, during [the fix for delays](delay-makes-gaps.md). Every store's syncs took 1 to 9 s longer. Of 400 seeds, 38 played that with one fed site, and 33 of those had gaps.

**Cause.** A store whose write hangs falls silent. Its peers had nothing to write, so they counted as a healthy pair, and [gave up on it](slow-disks-give-up-third-site.md) as on a dead site.

**Fix.** A store's heartbeats say whether a write has taken over 300 ms in the last 3.5 s. While a site and one of its peers say so, no two disks keep up, and that site is waited for.
A pair that finds its disks slow only in the gap's ballot takes back its giving up. It then writes a small record every 300 ms, so that it learns when they are quick again.

**Not chosen.** Waiting for every store that says its write hangs. If only that one is slow, the other two are healthy, and promise 5 demands the gap. Three of the 33 seeds are such runs: their fault lasts about 3 s, and the peers never feel it.

**Cost.** One field at the end of the heartbeat, which older stores skip. While two disks are slow, a slot that only one of those sites may have holds live up.

**Test.** `TestDelayAloneMakesNoGap`. It allows a gap only if the fed site's last slow sync outlasted both peers' by 3.5 s.
