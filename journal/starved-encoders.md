# A starved encoder is not a dead one

## The problem

Overloaded machines had twice shown gaps of media that existed. Squeezing only the stores, evenly or not, gave none in three tries at 300 channels.
Starving the **encoders** did: 3,335 gaps in 11,160 slots, with 60 channels. A log of every "no copy" showed one cause. The store had heard no
statement for 1 s of its own running time, took the encoder for dead, and gave up slots that the last statement said were owed.
The drill's judge found no bad slot in that run, since it excuses a site whose encoder is starved.

## The missing facts

| Fact | Now | What it gained |
|---|---|---|
| Whether a silent encoder lives | Its connection for statements is open. The store then waits a minute. An encoder keeps the old connection until the store has answered on a new one. | The scene "encoders stall while they owe": 38 of 40 seeds failed, then 27 |
| When a frame arrived | The kernel's stamp. The stand-in had taken frames that waited in its socket for wild ones, and closed their slots short. | That scene: 0 of 100. With the row above, the drill: 0 gaps of 11,160 |
| Whose fault a stalled upload is | Nobody's: it gets 408. A 400 for one init segment had made the encoder state that it owed nothing of the track. | Found by reading; a unit test |
| Whether the pair is healthy | Time does not win for 10 s while no two sites are well. | "Every store is slow, and the slowest has the only copies": 7 of 40, then 0 of 400. One seed failed in another sweep, and was not traced |
| Whether sites have just met | A site that has offered is not called failing in the first 2 s. | One seed in 200 of a restart with parts, then 0 of 300 |

## Options

- **A longer silence for everyone** needs no new fact, but gaps would be late whenever encoders really die.
- **TCP keep-alive** would tell a starved encoder from a machine that has lost power. The minute's bound costs only a pause, in a case that has no healthy pair.

## Wrong guesses

- That the fault lay in the stores' running time. It held in every run.
- That an open connection is enough. An encoder with nothing more for a store fell silent on it, and was waited for; one seed in 3,000 found that. It now sends empty statements for a minute.

## What is left

The 17 gaps and the nine were not replayed, so this is a cause of their kind and may not be theirs. A healthy pair still gives up a live slot
whose only holder is more than a second past the deadline, as the design says. That store now asks its encoder for such a slot first.
