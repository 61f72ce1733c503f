# Busy stores sent late slots through a site that had died, and so fell further behind

**Found by** a model, which killed a site in the simulator while stores' steady work took 60 to 75% of their processors.

**Cause.** When stores are behind, a late slot's route ignores suspicion and goes through any site that is live. Liveness is counted in running time, plus the peer's arrears,
so a dead site stayed live for about 6 s. A slot that was a second late turned back to it, waited the route out, and then needed a ballot, whose work made the next slots late too.

**Fix.** The missing fact: the other peer has been heard for a second since this one was, so the store's own queue does not explain the silence. Routes then go round it. Nothing is given up sooner.

| Steady work | Worst lag before, at six moments of a slot | After |
|---|---|---|
| 60% | 1.8 to 9.4 s | 1.8 to 7.3 s |
| 65% | 7.2 to 12.1 s | 1.8 to 7.4 s |
| 70% | 9.7 to 13.9 s | 3.7 to 7.8 s |
| 75% | 15.9 to 19.7 s | 3.4 to 12.0 s |

All are simulated. [What was left](busy-stores-late-after-site-loss.md) was closed later.

**Wrong guesses.** Giving a late slot's new route a fresh wait gained nothing. Half a second of silence was better at 60 and 65%, and no better above.

**Cost.** A peer that stalls for a second while both others are behind loses its routes meanwhile, which may cost a ballot. No format changed.

**Test.** `TestStoresThatAreBehindRouteALateSlotRoundADeadSender`.
