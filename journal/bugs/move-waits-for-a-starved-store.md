# While a site is away, a move off a starved store waits for that store (open)

**Found by** a model tester, once, in the drill of [a related bug](starved-store-is-late-until-left.md). The move was committed, but the old store kept every slot until its starving ended, and channels stood still for 36 s.

**In the simulator,** with two seeds each, the new store voted 19 s after the commit if the old one had 4.5 times the work that it could do, and 33 s after at 6 times. At 12 times it did not within two minutes.

**Cause,** from the code. The next voter set needs two of the old three. With a site away, one is the starved store, where those messages wait behind its backlog.

**Fixed in part.** Those messages [now go ahead of the backlog](../moving-off-lagging-stores.md), and the move asks for no `/status`. In that drill, the new voters were decided 1.0 to 1.6 s after the commit.
The store still has one write to make. At 12 times the work that it can do, that takes it 8 s in the simulator, and 4 of 12 seeds are not moved in 30 s.
In the one run that was traced, the sound store gave its ballot up while the starved one was silent.

**Test.** `TestAMoveOffAStarvedStoreTakesEffectWhileASiteIsAway` is marked.
