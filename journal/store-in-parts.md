# The store in parts

## Problem

The root of `internal/store` had 97 files, and 87 of them formed one cycle of calls. Any of 620 methods could change any field.
Eviction, the scrub, repair and voting all wrote to the ledger. Hardly a rule could be tested without three whole stores.

## Options

| Option | Verdict |
|---|---|
| Each part gets an interface to the store | Not built. `supply` alone would need dozens of methods, and the cycle would only be hidden |
| Each part is a pure function of a scene, as `late` and `gaprule` are | Kept for those. Not built for the rest: their rules walk the ledger and ask about many slots, so the root would have kept most of the code, to make the scenes |
| Layers: a part reads the parts below it, and can call nothing above | Chosen. The compiler enforces it, and code moves almost unchanged, so the move can be checked |

`slots` came first, as the only writer of ranges, outcomes, copies and init segments. Its `Channel` also says when a slot is due and who votes on it,
since nearly every rule asks. So a part does hold a pointer, but to that ledger and not to the store.

A part acts in two ways. It adds to three queues that the root empties: the commit batch, the peers' outboxes and the agenda. Anything else it returns.
`transfer` also asks the host for fetches and streams. Four loops take a function for the length of one call: `VisitDue`, `Serve`, `CallTurns` and `NextSuspect`.
There is still one lock and one batch. `internal/store/doc.go` lists the parts.

## Result

Tests are not counted. A cycle is the largest set of files whose functions all reach each other. The later figures include anchors, evidence and loans,
which were added meanwhile, and lack the founders, which were deleted.

| The root | Before | After |
|---|---|---|
| Files | 97 | 28 |
| Lines | 12,033 | 3,277 |
| Files in the largest cycle | 87 | 18 |
| `Store`: fields, methods | 34, 179 | 29, 108 |
| `channel` | 60, 294 | 23, 47 |
| `track` | 18, 147 | 6, 16 |

The largest cycles inside parts are 14 files in `slots` and 13 in `supply`. `slots` is wide: its `Channel` has 58 methods and its `Track` 91, and the root's
types embed those. That it is the only writer rests partly on convention, since `Open` and `Ledger` return its slices and not copies.
The root steps the votes in a range directly.

## What stayed in the root

- **A slot's step and its scene** (`vote.go`, `parts.go`, `outcomes.go`). They ask or tell nearly every part, so their interface would be the whole store.
- **The host's calls**, most of which find a track and pass the call on.
- **The store's and the channel's own records.** Each is a released layout that interleaves several parts' fields.

## How it was checked

Before each move, 340 simulator seeds gave the same digest of every envelope and its time as the commit that the move was made on: 240 plain, 50 with parts and 50 with subtitles.
That caught a nil peer and a part that was not joined up. Digests do not cover the bytes on disk; the tests that open older releases' data do.

One thing did change, which no seed reached. A fetch that ended after its channel had been dropped would have crashed the store, and is now ignored.

## What it costs

`BenchmarkSlot` runs one slot of 200 channels through three stores. Its time varied twofold on a busy machine, so each move was compared with its parent under
cachegrind (`GOGC=off`, `-benchtime 8x`). The moves of `membership` and `retention` were not measured apart.

| Move | Instructions | First-level data misses |
|---|---|---|
| `slots`, `health`, `commit`, `agenda` | +1.6% | +5.3% |
| `supply` | +0.2% | +1.9% |
| `routes`, `catchup`, `formats`, `lease`, `gate` | +0.5% | +3.6% |
| `transfer`, `scrub`, `cues` | +0.1% | +1.1% |
| `recall`, `report` | +0.1% | +0.2% |
| `latecopy`, with a search of peers' statuses that no longer copies them | -3.7% | -0.2% |
| From first to last, with all other changes meanwhile | -4.3% | +18% |

No move added more than 0.2% to the allocations, of the five that were counted. The misses probably rose because each part's share of a channel is an allocation of its own.
What they cost in time is not known. Half of that benchmark is the visits to channels that do their chores, each of which touches most parts.
So making idle chores rarer should gain more than packing the parts together.
