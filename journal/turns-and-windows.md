# Short turns at the lock, and windows that go first

## The problem

With [checkpoints](checkpoints.md) gone, we timed every holder of a store's lock. Ticks held it for up to 119 ms, envelopes for 103, an encoder's progress reports for 48
and a status for 43, all on a busy machine. Each is a loop over every channel.

After two stores were paused for 20 s, the lock was held for 80 to 90% of the time. We counted each step of a slot by its cause and by what it changed. Four in five changed nothing.
Most were of slots that the [short window](short-window.md) was about to leave out: seven of a window's ten, on five tracks of six. Their fetches already waited.
But the survivor still offered them, both peers opened them, and all three stepped them again at every change in a peer's standing or status.

## What was built

| Change | Why it is safe |
|---|---|
| Ticks, envelopes, replies to encoders and statuses stop between channels after 3 ms, and go on in another turn. Envelopes are parsed outside the lock. | Each part of an envelope is heard with its header, as if the sender had cut it there. |
| While any channel is agreeing on a short window, the slots that such windows leave out are neither stepped nor offered. | A site that lacks one still says so, and news is still answered. So it hears of the copy. |
| The first edge is woken when the slots before it are decided. It had been polled at every tick, with a walk of the whole channel. | It is still looked at every 100 ms. |
| An old slot that is in line to fetch is not stepped when its channel reconsiders. | It is stepped when its turn comes, and every 10 s. |
| A track's ledger grows by an eighth, and its list of open slots is freed when empty. | |

An encoder's reports are still taken in one turn. "It has spoken" is one fact for all its channels, and must not be true before each has been heard.

## Measured

Each store had two cores of a quiet machine, and epochs were spread. The builds took turns, and "after" includes the checkpoints. The first run before was on a slow spell of the machine.

| | Before | After |
|---|---|---|
| 1,000 small channels, two stores paused for 20 s: the worst lag of the slots that ended as they resumed, s | 19.3, 20.3, 16.1 | 5.7, 7.4, 6.8 |
| The worst lag of the next 20 s that was judged, s | 15.7, 14.3, 14.5 | 3.8, 2.9, 4.0 |
| Bad slots, of 9,300 to 11,800 watched. None was a gap. | 5,189, 4,337, 4,103 | 1,007, 2,415, 1,712 |
| Turns over 10 ms, at each store | Not counted | 4 to 18 |
| 500 channels, one in 25 of real size, encrypted: p99.9 with a site lost, ms | 1,070, 641, 509 | 521, 524, 526 |
| The same as the site returns | 676, 480, 528 | 461, 415, 438 |
| Its turns over 10 ms, at each store | Not counted | 0 to 2 |
| Its stores' peak memory, MB | 1,756 to 1,995 | 1,644 to 1,801 |

**The target of 1,000 channels with no bad slot is missed,** by one to three seconds of the five that are allowed. One run of 850 had 692 late slots, and one of 600 had none.

Each change was run alone only once, with 600 channels on a busy machine, so these say little. With checkpoints alone, that lag was 8.4 s. With turns it was 8.1, and with slots put off 4.5, on a quieter spell.
By `BenchmarkMemory`, the core keeps 69 KB for a track at the default retention, and kept 108. In the runs above, with a retention of 40 s, it is only a fifth of a store's heap.

## What failed

**Ending a tick's turns when the next tick was due.** A store knows that it is overloaded by its late ticks, and now they came on time. In one run of 850 channels, stores that were 7 s behind
kept saying that they were well, and there was an avoidable gap. One site's encoder had been starved of frames, another had a drop-out, and the third site was slow. We take it that the first two gave up on it, which
overloaded stores do not, but no trace shows that. The next tick now waits for the last turn. Four runs since, of 850 and 1,000 channels, had no gap.

## What is left

Of the time until live is back, about a second goes to hearing offers, two to fetching, and two to the lead track's two rounds of ballots.

- The lead's ten slots each take a fetch and a ballot, since the survivor's offers are final and lack the mark. One decree for the whole window would need a new format.
- About a quarter of the fetches are made by both returning stores.
- The lock is still held four fifths of the time. A profile is flat: a third is steps, an eighth is replies to encoders, and much of both is cache misses in open slots of over 1 KB each.
- A start, a change to the nodes of the plan, a channel that is booked anew, and a long list of suspect copies still take one turn that grows with the store.

## A second reading

**Putting slots off could make an avoidable gap.** The wait for a silent peer runs from the meeting, and it ran on while all three sites kept silent by agreement.
If the short window was then given up, two sites that lacked a slot gave it up at their first step, before the third's offer could cross.
A site now never puts off a live slot that it knows it lacks, and the wait for any other starts again when that ends. `TestSlotsPutOffForAShortWindowThatFailsBecomeNoGaps` has both forms.
The figures above are from before this. Visits now pass over the slots that are put off, and the cost of that was not measured.

No slot can be left for ever: a short window is given up within three segments, and an old slot in line is still stepped every 10 s. Reading the turns found no rule that needs a whole tick or envelope in one.
