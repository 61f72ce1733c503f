# Lanes for what a packager makes, and blocks for long playlists

**Problem.** One pool made every body that is not a plain live manifest or a stored segment. [Cuts could take all memory](bugs/cuts-bloat-a-packager.md), and [rewinds could shut live playlists out](bugs/rewinds-refuse-live-playlists.md).

## Lanes

There are three, for live manifests, live media and rewinds. Media at a delayed edge goes with the first, since it may wait for an archive and is no rewind. Each has its own jobs, cache, archive readers, processors and room for media.

| Option | Verdict |
|---|---|
| One queue, with priorities | Not built. A live job would still find the pool, the readers or the cache full of rewinds. |
| A small pool of jobs for cuts | Not built. A count bounds no bytes, and a few slow reads would hold up all others. |
| Room for the segments read, and a processor for the copies | Chosen. Counting the copies in the room as well would leave a third as much for reads, which spend their time on the round trip. |

A job knows only the viewer who started it. If that one has left when its turn comes, the others start the job again.

## Blocks

A day's playlist has 43,200 entries and about 4 MB. A hundred channels of six tracks need 300 of them a second, so more processors alone would not do.

| Option | Verdict |
|---|---|
| Keep only compressed blocks, by a hash of their text | Not built. Every entry would still be rendered. |
| Keep only runs of plain entries, which need no state | Not built. With frequent breaks, most of the cost is in the rest. |
| Keep any 512 entries, with the map and the date ranges that are in force around them | Chosen. Texts are kept by their hashes too, so tracks with one frame rate share them, and a change of plan costs no compression. |
| Several gzip members | Not built. Browsers read only the first. |

Processor time for a compressed manifest with a window of 24 h and two tracks, in the origin's test rig on a shared machine. The first includes making and folding the day's rows.

| | The first | Each later one |
|---|---|---|
| A playlist, with no breaks | 107 ms | 2.0 ms |
| With a break every few minutes | 158 ms | 5.3 ms |
| The same, split | 295 ms | 7.1 ms |
| The MPD, with no breaks | 52 ms | 12 ms |
| With breaks | 112 ms | 20 ms |
| The same, split | 177 ms | 57 ms |

An MPD and a thumbnails' playlist are still rendered whole. A distinct playlist of a day takes about 400 KB of blocks, so about 250 fit. Past that, each costs what the first does, and those that wait for 6 s are refused.
