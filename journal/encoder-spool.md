# An encoder's spool

## Problem

An encoder held what no store had taken in memory only, and for `keep`. [A restart](bugs/encoder-restart-loses-its-backlog.md) lost it all, and [a long overload](bugs/overload-outlasts-keep.md) lost the oldest. If no other site had those slots, they became gaps.

## Options

| Option | Result |
|---|---|
| Send to another site's store | Not built. It does nothing when all stores are down or overloaded, and those are the cases that make gaps. |
| Write every segment to disk before it is sent | Not built. It would write each site's whole output all day, to cover the second before a silent store is noticed. |
| Write only the segments that are held up | Built. A healthy encoder writes nothing. |

On real processes, all stores were killed, and 20 s later all encoders. `1de96a6f` had 11 gaps in each track. With the spool there was one, in the slot that was being made. After 220 s, with parts, there was also one.

## Design

- A complete segment is saved when its store is away or silent, has refused it, or has not taken it within a segment. An encoder that is told to stop saves all.
- Each is one file with a checksum, written and synced by one goroutine. Nothing waits for that disk. If it fails, segments last for `keep` in memory, and the log says so.
- Past `keep` a slot has no parcel, only a place in a set of ranges, until its turn is near. Parcels for a day's backlog would be scanned at every tick.
- A file has its own init segment, and is sent under another run's name. Otherwise the store would read the live segments under the old init segment.
- A channel's signals are saved beside its media, with whether each was on air.
- The spool takes at most a quarter of its disk's free space beyond 1 GiB, and keeps a file for at most a day. The oldest go first, since those are the likeliest to have been decided elsewhere.
- Encoders' shares have no takedowns, so each asks a store or packager for them every 2 s. Files hold clear media, as stores' do.
- The folder has a default, so that released cluster files need no new key, which `1de96a6f` would refuse.

## What went wrong on the way

Stores said nothing of pending slots below their low watermark, since no encoder had kept any so long. A site that came back after hours would have uploaded them all for nothing. They are now stated as done.

Saved segments first kept the priority that those near the end of `keep` have. They then passed the pacing of a store that had just come back, though they were in no danger. That was blamed for a late seed, whose [cause was another](bugs/both-peers-fetch-in-one-order.md).
