# The store is told, and waits in one way

## The problem

Around a sound core of agreement the store had grown 75 timers and guesses, and with default settings they lost media.
It rebuilt the source's time, and what its encoder still held, from the arrival times of uploads. When stores were down
for 60 s, 20 of 30 slots became gaps. When they lost their processors for 10 to 14 s, up to 244 of 300 channels had gaps,
while all three encoders held every slot. Nobody had chosen between promises 4 and 5, so each finding had added a patience.

## What replaced the guesses

| Missing fact | Now | What it gains by itself |
|---|---|---|
| What the encoder holds | The feeder states it five times a second. A statement speaks only of slots that had been over for a segment when it was made, so a stale one rules nothing out. | Every store down for 60 s: 0 gaps of 30. |
| Whether the store was listening | **Running time.** A tick adds at most 60 ms, however late it is, and waits its turn behind network events. Silence, liveness and the policy's timers use it. | 300 channels starved for 12 s, twice: no gap, and live again after 10.2 and 4.2 s. |
| What a starting store holds | It lends its copies, in a field of their own. | The only copies at a store that restarts every 2.8 s: 0 gaps of 8, from 6. |
| Whether a start's wait is needed | It had two reasons. Once every witness has been heard, the store may offer and promise; only votes wait for old leases. | Stores restarting in quick turns: worst lag 3.9 s, from 10.6. |
| Which promise wins | One function, `writtenOff`: a live slot waits 1 s past its deadline, an old one `wait_for_site`. | The only holder away for 15 s: 0 gaps of 10, from all. |
| How fast clocks run | A packager relies on four fifths of a lease. | Safe for any slew that Linux allows, a tenth each way. |
| Whether votes far ahead make an edge | An answer names a comb of slots, one in each window, that the store has left out. | Gaps left by a source's jump no longer cause 503s, unless they fill a window, which is then the edge. Unit tests only: the old seeds no longer replay. |

`CLOCK_MONOTONIC_RAW` was the other cure for slew. It costs a system call for each reading in Go, and the simulator could not
check it. The margin shortens the time in which a manifest may be cached by about a third of a second; that cost was not measured.

## Work that does not grow with lateness

The sweeps, with their three paces and budgets, became a queue of due times. Every comparison of times in the policy goes through
`Scene.over`, which notes when it would come out otherwise, so a step says when the next is due. The queue's entry is a
channel and an age, live or old. One entry for a channel's slot was the first plan, but ranges split and join, and a visit to a channel's
hundred ranges is cheaper than keeping entries in step. Slots are still kept, and sent, track by track.

A record is sent when it changes. Repeats wait in a set for each peer, and leave in helpings once the peer has echoed the last.

The simulator's scene of stores with 40% to spare, after 25 s without processors, showed what else feeds on lateness:

- Peers whose queues were seconds long took each other for dead, and on each return told everything again. Liveness now goes by running time.
- A leader that had voted began a new ballot each second while its peer was still fetching. Such a ballot can only carry the same value, so the rule went.
- Old uploads took the time that the window needed. While ticks are late and live slots wait, they get 503, but for ten a second. Our first
  version refused at once, and whenever ticks were late. On a third of a core the retries then cost as much as live ingest, and a store that stayed busy would
  have let its encoder drop the backlog. The refusal now takes a second, and spares slots over a minute old.
- Packagers asked five times a second for the rows that a paused channel lacked, and were answered each time.

[overload-feedback.md](overload-feedback.md) takes this further, and replaces the refusals. **That scene then still failed** in 16 of 18 seeds. It allows 5 s plus the time that a window's steady work would take, and a late slot with
differing encoders cost about 22 messages where a prompt one takes 6. Each site gets its copy at another moment and offers it, so
most need a ballot. Leaving a crowd's fetches to one site for longer changed nothing (17 of 20 seeds either way), and was dropped.
With real processes, after 25 s of starvation and then a third of a core each, 200 channels (0.17 of a core when steady) were live
again after 16 s with no gap. 300 channels (0.31) had not caught up after 75 s. Letting a late slot's receiver take whichever copy is offered first, and sending a channel's tracks in one message, are untried.

Quick turns rest on a restarted store hearing every witness before the next store dies. If it misses one, it may bind itself to nothing until that one is
back. In a harsher scene, with 150 ms of overlap, 23 of 53 seeds were late. Letting a starting store say "no copy", and fetch a lone peer's copy
though it has its own, made that 6. A shorter wait for witnesses would cure the rest, at the price of safety, so it stays.

## Wrong guesses

- **That a store which had not voted for 10 s could be written off early.** One that keeps restarting never votes, and is the very case. Only 10 s unheard counts.
- **That "live" could mean the same for waiting as for scheduling.** Scheduling keeps three slots beyond the window, and two of ten saved
  slots were given up there. Using the plain window then held back the first edge after a pause. Time now wins from the window as it was when the pair met.
- **That every open range would be woken.** A source's jump opened old ranges that nothing had put in the queue. About one seed in 1,500 found it.
- **That a short copy need not be saved.** A restart forgot it, and the gap then waited for the deadline.

## The count

The aim was half of the 75 rules and no more lines. **Both were missed.** Numbers are those of the design review.

- Gone (30): the source's clock, 3 and 5 to 14; resends and queue detection, 19 to 24; `Trailing`, 27; prefetch guesses, 29 to 32; four patiences,
  40 and 42 to 44; the sweeps, 61 to 64. The ingest adapter keeps four like them for encoders that state nothing.
- Kept (45): deadline, horizon, skew, saved offset, short copies, progress and early copies (1, 2, 4, 15 to 18); uploads alive, the wait for the own copy, pauses (25, 26, 28);
  heartbeats, rejoining, stuck writes, the start, patience, presumed down, drop-outs, `overlooks`, silence, standoff, recovery (33 to 39, 41, 45 to 48); who leads and fetches (49 to 58);
  tick, repeat, answers at risk, old ranges, fetch classes and their limits, bundles, lines, outbox (59, 60, 65 to 75).
- New (14): statements; running time; `wait_for_site`; taking part while starting; the route; its wait; suspicion; shunning; an unfed site; whether copies differ;
  a tick's budget and the recheck; helpings; being behind; waits of at least a round trip.

That is 59. The store, without its logs and tests, had 7,671 lines. This change added 224 net, routes included. With
freeing under pressure, decided ends, handovers and the adapter's host it has about 10,200.
