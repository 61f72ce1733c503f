# Catching up must cost less than living

## The problem

After [overload-feedback.md](overload-feedback.md), stores with 40% to spare were still late after a stall in 12 of 100 fresh seeds. Real ones, with
300 channels on six stores and a third of a core each, took 24 s. That is about what a window's steady work takes in the time that is left over,
so pacing could gain no more. Ingest is half of a store's samples, and with differing encoders two of a slot's three uploads are thrown away.

## What was built

| Change | Why |
|---|---|
| **Replies.** A store answers a statement that shows a backlog: drop these, hold those back, send these first. | A late slot costs one upload and one fetch. With one offer in play there is no ballot. |
| **Arrears.** A store stays behind for three times what its ticks have lost, and says so in each envelope. | "Behind" had lapsed in the lull between two slots' ends, and everyone rushed back. |
| Peers wait that much longer for it, and repeat a record after 8 s. | Each burst had looked like a death, and each return made them tell every open slot again: up to 600 duplicates a second, against 100 records when steady. |
| Packagers ask stores in arrears twice a second, and for rows every 3 s. | Late slots get no leases, so questions tripled, which kept the slots late. Some seeds were still in that state after 80 s. |
| The short window's meeting is timed by the clock. | In running time it seemed ever later, so a slow store skipped slot after slot, each waiting for the last. |
| Old slots follow routes, an owed slot sends no blank record, and a pause's mark is copied sooner. | Fewer ballots and messages. |
| A reply looks at the live and the 16 oldest slots. **Rests:** a store in arrears visits a channel five times a second, and its old slots once. | Replies were 19%, and visits 28%, of a real store that was a minute behind. |

## What each gains

Failing seeds of the scene, which fills 60% of a processor. Most trials used 68%, to have more failures to count. They were made in this order, each on
top of the last, and other work landed between them. Differences of two or three are noise.

| Added | At 60% | At 68% |
|---|---|---|
| Nothing | 12 of 100 | |
| Replies | 14 of 300 | 16 of 100 |
| Arrears, and packagers that heed them | | 8 of 100 |
| Slower repeats; old routes, blanks and marks | | 3 of 100 |
| Longer waits for a peer | | 4 of 200 |
| The meeting by the clock | 2 of 1,000 | 0 of 140; 3 of 250 fresh |

Without old routes, blanks and marks, those 250 had 7.

## Real processes

`starved-then-lean` with 300 channels, one run each, on four cores of a busy machine. The time is from having room until the last channel was live.

| Build | Time | |
|---|---|---|
| Before, with no short window | 24.3 s | |
| Replies | 17.3 s | |
| All but the last row, with the short window | 13.7 s | |
| Much the same, twice, while the machine was far busier | Not back in 75 s | The cores were full, and stores got 0.15 to 0.18 of one. These runs led to the last row |
| Everything, on eight cores | 26.7 s, no gap | The machine was slow: the source's fixed work cost 0.26 of a core, against 0.14 in the first run. So a third of a core was hardly more than steady work needs |

With the scenario's own 100 channels, three builds ran side by side, once: 14.4 s before, at least 22 s without the last row, and 10.4 s with everything.
Runs at other moments took 6.4 s without that row, and 16.7 and 15.2 s with rests, so the machine's state matters as much as the build.
Simulated sweeps of later builds had 1 late seed of 300, and 2 of 200. Promise 5 allows 5 s, so **the drill still fails.**
A store that stays short of time for three minutes loses what its encoder then gives up.

## The short window was not being reached

We had assumed that starved stores resume with a [short window](short-window.md). A profile showed nothing but ordinary work, so we counted, each second, a real store's uploads
and fetches by age, and its channels' marks. **Only 13 of 143 channels got one.** It needs the lead track's whole window decided within three segments. The encoder knew nothing of
that, and sent those slots in turn with five other tracks' slots that the window would leave out. So the try lapsed, and every channel needed all ten.

| Change, for a store that is behind | Seen in the counts |
|---|---|
| Its reply makes the lead's window urgent, and puts off what the other tracks would leave out | 130 of 143 channels got a short window, within 4 s of the stores' meeting |
| Those slots stay put off while any other channel still has no window | Not measured by itself. Before it, they took most uploads while the last 13 channels waited |
| It holds the lead's old slots for its arrears, until it knows whether it can skip them | Lead slots decided plainly in the first seconds, each of which spoils a window, fell from 11 to 1 |

The machine's speed decides as much as the build. The source's fixed work measures it. One run each, with 300 channels on eight cores, and no gap in any:

| Source's cores | Before | First change | All three |
|---|---|---|---|
| 0.18, 0.19 | 10.4 s | 9.5 s | |
| 0.26, 0.27 | 19.0 s | | 16.8 s |
| 0.29 | | | 27.5 s |

We then ran the two builds side by side, with 150 channels on three stores each, on a busy machine. With a third of a core, before and after took 21.3 and 24.8 s, and then 18.8 and 16.0 s.
With half a core they took 9.7 and 9.4 s. **That shows no gain in the time until the last channel is live,** which one channel with a whole window sets. We kept the changes for
the others: in the two runs on a fast machine the median slot of the pause was listed 3.5 s sooner. **The target is still missed** unless stores have ample room. In the run of 16.8 s the stores had about no room, the marks took 7 s, and the try lapsed again.
Letting a store that is behind keep its try for longer is the next step. It needs `liveFrom` to stay put meanwhile, which many rules read.
TLS handshakes were 7 to 14% of a slow run's samples, and in another run came mostly from the encoder, as it replaced connections that had timed out.

A packager that had a hundredth of a core for a minute harmed nobody else: no bad slot, a worst lag of 544 ms at the others, and it had caught up within 3 s of having room
(`starved-packager` with `cores: 0.01`, one run on eight cores). On four cores that drill filled the machine, and all regions then stayed late to its end.

## Tried and dropped

- Following whichever site has offered a late slot: 10 of 200, against 2.
- The plain order for slots on time too, while in arrears: 4 of 250, against 3.
- A route that waits 4 s: no change.
- Pacing questions by the round trip: no change. The queue is empty between bursts, so the samples flatter.

## One entry for a channel's slot: still not built

When steady, the core is about an eighth of a real store's samples, and HTTP with ingest half. Sharing entries would not remove an upload, a
duplicate or a question, which were what fed on lateness. It would shorten the visits of a store that is far behind, and is the next thing to try for that.

## What is left

In the failing seeds that we read, sites disagree about the route because their shuns change from moment to moment, and each slot then takes a ballot.
Matching encoders are never asked to hold back. Encoders that state nothing get no replies.
