# Outputs: windows, delays and blackouts with no new agreement

## Problem

An output shows a channel with other tracks, a longer window, a delay or a blackout. Every region must render it alike, and its viewers must never go backwards.
The stores agree only on the cluster's own live window, and know nothing of outputs.

## Decisions

Only the chosen options were built.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Where a long window's rows come from | The folded history that `?start=` already keeps. Once read, it grows from the live window, and needs no archive. | A row for each slot, as the live window has, would be about 25 MB for a day of one channel. |
| Where the first DASH Period of such a window starts | A Period starts at least every five minutes, so at most that many earlier rows tell. | The stores' bookmark reaches only their own window. Reading back to the last gap has no bound, and its answer changes when that gap expires. The archives do not keep pauses either. |
| How a delay ends | The agreed edge stops at the channel's end, so the clock lets out the rest. A request within 250 ms of the next step is held until that step. | Letting all out at the end shows the final whistle early. Having stores vote on empty slots keeps an ended channel running for up to a day. |
| A file of secrets that is caught half written | The secrets of the last two reads count. | Ignoring an empty file would leave no way to shut everyone out. |
| Who may have a cached answer in nginx | The secret is part of the key. | Checking each request with the origin would cost a request for each hit. |
| How a packager knows of a blackout | From the segment's presentation record, which it reads before it serves any media. | Skipping that for channels whose plan has no blackout is cheaper, but a packager that missed a change would then serve the match. |
| How a blackout is listed | As gaps with the slate, in the one manifest. Periods are cut first, by the record's digest. | Real gaps have a Period each in a live MPD, which would be one every two seconds for hours. |

## The slate with parts

[An earlier entry](cost-of-a-part.md) ruled this out, since slate parts among real ones would have made bytes that depend on the packager. Gaps now name their format, so they do not.
A lost part is listed under `part/slate/`. Its segment is listed under `slate/`, keeps its first part's init segment, and is the answers for its parts joined.
That decodes because a slate carries its own parameter sets, and so does each part after one. Segments of subtitles are joined in the same way.

The simulator found that a part of 0.5005 s does not divide into the 30 steps of a text track's grid. The grid now takes the most steps that do.

## Costs

- A read of a segment outside the live window first needs its row. That is in memory if a manifest has lately listed it, and is otherwise a read of the archive's indexes.
- In `low-latency.mpd`, a Period that starts inside a segment ends with it, since a later part's record may differ from the first's.
- An output with its own window waits for a pause's backlog, where the cluster's window starts short.
