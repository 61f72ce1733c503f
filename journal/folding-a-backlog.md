# Folding the backlog of a store that cannot decide

## Problem

A store that was [cut off](bugs/cut-off-store-grows.md) kept a `slots.Range` of over 2 KB for each slot of each track. 250 channels of six tracks make 2.7 million of those in an hour.
The aim was 1.5 times the steady memory after an hour, with nothing lost. That leaves about 20 bytes a slot, and a copy's digest and checksum alone take 37.

## Options

| Option | Result |
|---|---|
| Refuse uploads past a budget, as a full disk does | Not built. It loses the media of encoders that cannot resend, which is the only media when two sites are down. |
| Pack old ranges in memory | Built first. With 8 channels, the core had 13.5 MiB after an hour, and about 4.5 before: 5.0 of pages at 61 bytes a slot, 3.0 of unfolded ranges, and 1.8 more in the lists of media files. It still grew with time. |
| Put the packed pages in a scratch file | Not built. Every checkpoint would read them all back to make its snapshot. |
| Read pages back on another goroutine | Not built. Some twenty rules ask about an old slot, and each would need a third answer, "not yet". |
| **Write each page once into a ledger file, and read it back in the call that needs it** | See below. |

## What was built

- **A folded range is what a restart would leave of it.** It keeps the site's own record and copies, and forgets timers and peers' hints. Only ranges on which no peer has bound itself, and nobody has voted, are folded. So the vote has no new state.
- **Only ranges that are out of play are folded,** which begins after about 25 slots. Shorter faults run as they did. With no peer in reach, one old range stays in play, and not sixteen.
- **Reading never unfolds,** since callers hold pointers into the table of ranges.
- **A page that cannot be read back fails the votes log's next write.** All that the store says from then on waits for that write, so a forgotten offer is never contradicted. The host then opens the disk again, as after any failed write.
- **A media file's list of slots is run-length encoded** while a track is folding.
- **On the site's return, channels take turns** to pass their backlogs to the suspects and late copies, which take about 400 bytes each.

## Numbers

`go test ./internal/store -run XXX -bench AloneForAnHour -benchtime 1x` gives the live heap of the core alone, with 250 channels of six tracks and the default retention.

| Steady | After an hour alone | After a restart then |
|---|---|---|
| 108 MiB | 160 MiB | 137 MiB |

On real processes, with 200 channels, a cut-off store had grown by 332 MiB in two minutes. It now grew by 66, and its peers by 35 at most. It peaked at 353 MiB as folding began, and then stayed near 300.

## Wrong guesses

- That the ledger would expire during the outage, and pay for the pages. It stays, since no region is heard.
- That pages with no copy could be passed over in the search for a backlog's last format. A peer's word on its own last copy was looked up in the same walk.
- The first measurement showed no growth at all. Its steady figure had counted all three stores.

## Cost, and what is left

- The core now waits for the disk in one place: a read of about 2 KB, for a slot that is undecided and long past.
- A start reads all ledger files whole, so its peak still goes by the outage: 165 MB an hour for 250 channels.
- While the version gate is closed, pages stay in memory, and snapshots have every range as before.
- With large copies a media file has one slot of each track, so its list cannot be shortened. That is 24 bytes a copy.
- A store whose peers do answer, and are only too slow to decide, folds nothing that they have offered.
- Slots of the last `retention` that became gaps are not rationed on the return.
