# One oldest peer

**Problem.** A node could run beside three earlier releases. So every use of a newer field stood behind a test of the version gate, and messages were read in several lengths.
The changelog describes only the mixture with `c35a30af`. The one with `1de96a6f` had no test at all, and its data was checked by one segment.

**Choice.** `outcome.OldestPeer` is version 4. The gate is never below it, so the branches for versions 2 and 3 are gone. An older node is refused in three places:

- Its envelopes are not opened, and its requests to the control service get 426.
- A store or packager whose folder an older release can still use asks the stores first, and does not start while one of them is that old. It writes nothing, so the operator can go back.

A cluster of any older release stops all its nodes, and starts them on this one.

| Option for the data of `87e0ef2` and `01d3ce3`, which had no control log | Result |
|---|---|
| Pass through `c35a30af` | It would delete about 1,700 lines, but their data would no longer open in this release. |
| An offline `migrate` | Not built. What is in force is spread over the disks of three sites and every archive, and first voters are worked out by running stores. The tool would need the same survey, and a way to reach those disks. |
| Stop all nodes, and keep the import | Chosen. It saves few lines, since the nodes answer the survey as they did in a rolling upgrade. |

**Wrong guess.** `archive/interim.go` and `retention/no_catalog.go` looked like code for `01d3ce3`. They also serve a packager that starts on a borrowed share, which has no catalog, so they stay.
A plan that `1de96a6f` left still serves `/live/` without naming it until the gate opens. That goes by the plan's stored version, and no longer by the gate.

**Checked by hand,** on three channels with parts, rotating keys, a feed, blackouts, a cue and a takedown, as far as each release has them. Every URL that the recordings listed was read from four regions before and after each step.

| From | How | URLs that it had listed | Result |
|---|---|---|---|
| `c35a30af` | Node by node, with most nodes taken forward, back, and forward again | 4,764 by the end | All the same, and so were two clips. `lockstep check` found no gap and no bad slot in 10,435. |
| `1de96a6f` | All killed | 799 | All the same, and so were two clips. |
| `01d3ce3` | All killed | 366 | All the same. |
| `87e0ef2` | All killed | 304 | Media and media playlists were the same. The two masters have gained I-frame playlists, and the two MPDs differ in a few attributes, as traced below. |

A clip that the two oldest releases exported has other bytes than today's. Its samples are the same.
An earlier run from `c35a30af`, before the deletions, kept all 5,639 URLs and had no gap, but listed 540 slots late. The machine's load average was over 200 then, and an encoder reported that ffmpeg was 15 s behind.

`test/upgrade` does the same without the feed. Its rolling upgrade now has parts and a clip, and takes a store and a packager back before the gate opens.

## A second reading

A model that had written none of this traced those differences. It recorded with each of the two oldest releases, and opened a fresh copy of those disks with every later one.

| Data of | Opened by | Differences from the row above, or from the release that recorded it |
|---|---|---|
| `87e0ef2` (154 URLs, a clip) | `01d3ce3` | Masters name I-frame playlists. A static MPD lasts until its last frame ends, and its sound has `segmentAlignment`. The clip has one index in place of fragments. |
| | `1de96a6f` | The clip's tracks have their names in `hdlr`, and its sound has an alternate group. |
| | `c35a30af`, then this release | None |
| `01d3ce3` (186 URLs, two clips) | `1de96a6f` | The same two changes to clips |
| | `c35a30af`, then this release | None |

So 0.2.0 and 0.3.0 made those changes, and to undo them would change what later releases have published. The changelog had only the MPD's length, and now has all of them.

- **The new golden file** was compared with what `c35a30af`'s own code writes for its 41 samples, and has the same bytes for 38. `Archived` and `Status` differ in retired fields. `Late` had been retired before.
- **The upgrade from `01d3ce3`** judged nothing from the first new media until a live window later. It now demands that no region lists a gap in that time.
- **The rolling upgrade's deleted sleep** is not missed. The two regions run different releases through four restarts of stores.
