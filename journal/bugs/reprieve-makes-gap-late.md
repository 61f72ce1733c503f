# The longer wait for a restarting site listed a gap after three segments

**Found by** a model-run test of [that wait](restarting-site-given-up.md), which had caused it. It was in no release.

**How it showed.** A slot is a real gap, and the third site's store dies just after it ends. With segments of 4 s and round trips of 400 ms, the gap was listed after 13.3 s, against 9.5 s before.
With segments of 2 s and one surviving site's input 1.3 s behind, it took 6.2 s, against 5.4 s.

**Cause.** The wait ran until a fixed 1.25 s before the limit, by each site's own input. Longer segments may have longer round trips, and a site with a late input gives up late.

**Fix.** The wait ends 1.75 s past the deadline at the latest, and as soon as the other site has given up.

**Cost.** With segments over 2 s, a restarting site no longer has all the time that promise 5 might leave.

**Test.** `TestTheLastDeadlineLeavesALongGapItsTimeAndEndsWithThePeers` fails without the fix. On real processes the two cases now list their gaps after 9.9 s and 5.4 to 5.7 s.
