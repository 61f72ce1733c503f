# A lost part keeps its segment's deadline

## The problem

A part had its segment's deadline, 3 s. No row is listed until every track is decided, so one part that every site lost stopped all of the channel's playlists for 3.6 s.
Players hold 1.5 s. A drop of 200 ms at all sites stalled hls.js for 1.5 s, and Shaka for 2.6.

## Options

| Option | Result |
|---|---|
| Each track has its own live edge | Not built. A drop takes all tracks, and a player stalls on the one that it plays. |
| A hold-back of 4 s | Not built. It gives up most of what parts are for. |
| A short deadline for every part | Not built. An encoder or a source that pauses for a second would then make gaps. |
| A short deadline once every encoder has gone on to a later part: one part | hls.js did not stall. Shaka waited for under 0.1 s. A playlist rested 1.13 s for a part that was never sent. |
| The same, with half a part | Built, for the margin on a busy machine, and undone: it made avoidable gaps. Commit `0f6fca83` has its last form. |
| **The segment's deadline** | Chosen. Players [stall](bugs/lost-part-stalls-players.md), and promise 4 holds. |

## Why the short deadline failed

Promise 4 allows a copy 1.5 segments. We took a later part's upload for proof that an encoder had skipped the earlier one. A second reader saw that an outside encoder may still send it,
so the rule was narrowed to Lockstep's own encoder, which reports what it owes. That was a wrong guess too: a part that is not owed may still come.

- The synthetic encoder completes a part when its frames come late.
- A feed's encoder fills parts in from its backup input, out of a delay line.
- A peer's "no copy" before the deadline may only mean that its first copy was short.
- A site that has been out of reach for 10 s may be back, with the part, before the deadline.

One simulator test ran on three builds, with each fault at eight moments of a segment. The figures are the runs that had a gap.

| What happens to 200 ms of frames | Short deadline | `01d3ce3` | Now |
|---|---|---|---|
| They are 900 ms late at every site | 8 | 0 | 0 |
| Two sites lose them, and they are 900 ms late at the third | 7 | 0 | 0 |
| Two lose them, and the third returns 1.2 s later from a partition of 15 s | 8 | 0 | 0 |
| Two lose them, and the third's encoder is cut off for 700 ms | 0 | 0 | 0 |

No judge was given an excuse for the rule, but the simulator's did not object to these runs. It judged a gap only by the copies and links at its first vote, and now demands the deadline too.
`TestAPartThatASiteHasByTheDeadlineIsNoGapThoughLaterOnesCameFirst` plays the first three rows, and looks at what was published.

## What could still be done

An early gap is safe only if all three sites are in reach, and each passes on its encoder's word that it can never make the part. Only a feed's encoder with no backup input could give that word.
It needs a field in progress reports and one between stores. [A prototype](bugs/lost-part-stalls-players.md) listed a lost part within 0.6 s, and has not been merged.
