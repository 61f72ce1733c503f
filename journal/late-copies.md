# Late copies

The vote that this entry describes [has since been dropped](late-copies-without-a-vote.md).

## Problem

When time wins, a slot is a gap for good, and its media used to be thrown away even if it was whole at three encoders. On real processes, a cut of 30 s by closed connections
[lost 13 of 15 slots](bugs/closed-cut-taken-for-death.md). No rule can avoid those gaps, but a match cannot be played again.

## Options

These were weighed by argument. Only the last was built, so the others have no numbers.

| Option | Why not |
|---|---|
| Let a gap be replaced | A published URL and every manifest that lists it would change. |
| No decision: each archive keeps the first copy that it gets | Encoders differ, so regions would hold different bytes, and one copy would be at one site until it was archived. |
| No decision: the best copy by the channel's order replaces any other | A site that returns would change what a clip holds, and no moment is safe for freeing a copy. |
| Run the first decision's machinery again, on a shadow track | Routes, deadlines, leases and watermarks would all need a case for it, and a late slot could then delay a live one. |
| **A small second instance of Paxos, in a part of its own** | |

## What was built

`store/late` uses `protocol/paxos` as it is, but with no offers: nobody is in a hurry, so one more round trip is cheap. That lets a store hold one copy of a slot at most.
It changes its copy only in the same step in which it votes for the new one, so whoever has the latest vote has its bytes.

- **The slot's own voters decide.** The seals already show that a decided slot has one voter set, and a store that lost state is not on it. A store that `recover` seats by force abstains on all earlier slots.
- **Forgetting is recorded.** The low watermark cannot say which late votes are forgotten: it never passes the end of a channel, and peers raise it. So each channel has a mark of its own, which rises
  only when a slot is forgotten. A site that returns after hours can so still get its copy chosen, unless a later slot has been through meanwhile.
- **All three sites fetch the chosen copy.** With encoders that differ, that is two crossings where one would do. It needs no rule for who stands in when a holder loses its disk.
- **Packagers ask over HTTP,** one request to each store every 2 s. The packager's core and its links know nothing of late copies, and a store that no longer votes on a channel is still asked.
- **The object holds its own init segment,** and no index names it. Indexes are immutable and the same in every region, and a late copy may come after its index is written. The cost is that nothing notices a late copy that every region has lost.
- **Nothing is chosen until the version gate is open.** An older packager would note a takedown as erased and leave the late objects, and a store that went back to the older release would drop its votes.

## When the rules above dropped a whole copy

| Case | Now | Not chosen |
|---|---|---|
| Two voters have lost their disks, have forgotten the slot, or stay away beyond the retention | A store that holds a trusted copy chooses it alone, and marks it as unvoted. An archive takes such a copy only if no region in reach has any of that slot | Letting recovered stores vote afresh, which needs no mark but could choose a second copy that the archives would refuse for ever |
| Every disk is under pressure | Late copies are taken until uploads are about to be refused. A disk that is smaller than its retention is always under pressure, and took none | |
| A disk is full | The store [lends its copy from memory](bugs/full-stores-agree-on-gaps.md), which outlasts the encoder's `keep` | |

A copy that was voted for replaces an unvoted one in an archive. Refusing it left the regions different, and kept it in the stores for ever.
If two stores each chose alone, the regions [settle on one copy](bugs/regions-keep-different-late-copies.md) once they reach each other.

Stores [remember their gaps](bugs/absent-store-drops-confirmed-copies.md) beyond `retention`. Subtitles have none, since only clips read late copies, and those carry no subtitles.

## Wrong guesses

- A resend of a gap counted, to the ingest adapter, as a sign that more of a backlog was coming, which would have held up other slots' gaps. `TestLateCopiesHoldUpNoOtherSlot` has the case.
- The first check in the simulator demanded nothing: it went by the existing record of which encoders had made a slot, and that counts only encoders in reach of their store.
- A store listed a chosen copy that it had yet to fetch, and packagers logged a failure for each.
- A packager's question walked every slot, which with 65,536 held the store's lock for 5 ms. Each channel now remembers which archives are up to date.
- Only 131 of 8,000 ordinary seeds chose a late copy. So a test of its own begins each run with a closed cut.

## Measured

Real processes on three cores of a busy machine, with 12 channels of six tracks at a tenth of the reference bitrate and encoders that differ. Every encoder was cut off for 30 s by closed connections, which left 13 gaps on each track.
As the encoders came back, one store and one region's packager were killed for 3 s. All 936 late copies were in all four archives 19 s after the cut, and the stores had freed them. That is one run.
How long hundreds of channels take, against the encoders' `keep` of 3 minutes, has not been measured.

In the simulator, 1,600 fresh seeds of a closed cut with faults, 600 without and 600 with a takedown had no violation. Of 5,000 fresh ordinary seeds one was late, 9201668, and it has no late copy.

## Cost

With 65,536 slots, a checkpoint of the votes log grows by 6.7 MB, which took 29 ms to encode on a busy machine (`BenchmarkFullBook`).

An upload of a gap that is older than `max_source_skew` was refused, which told an operator of an encoder with a wrong clock. Inside the `retention` it is now kept, unless [its encoder's clock seems slow](bugs/slow-clock-fills-gaps-in-clips.md).
