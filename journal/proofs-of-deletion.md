# Where a store deletes, frees or skips, and on what proof

A model checked this list against the code, starting from every call that frees a copy, drops slots or removes a file. Paths are under `internal/store`.

**Two archives** means reports that this store has heard since it started, from two regions of its cluster file, with different ids, that both cover the slot. One has the
longest retention and the other at least the second longest (`archives.go`), both by the file and by the report. With one region in the file, one report is enough: that is the operator's choice. Two stores cannot
get fresh reports. One whose file has dropped the channel goes by those that it saved, and one with no seat by what a seated peer's own come to.

## Copies

Freeing a copy only lowers a count. It takes effect once the record of it is synced (`commit.go`).

| Where | What goes | Proof |
|---|---|---|
| `floor.go`, `expire` | Decided copies below the floor | Two archives. The floor itself needs `retention` to have passed, here or at a peer |
| `floor.go`, `raiseLowWatermark` | Undecided copies below the floor | Two archives. The rest become suspects |
| `floor.go`, `emptyEnded`; `takedowns.go` | The last copies of an ended channel, or of a takedown | Two archives, and `retention` |
| `shed.go` | A copy, for room | Two archives, with different ids even if the file has one region. Here a refilling one counts, as one of the two, for the run that it has checked |
| `departure.go` | The same | Both other sites' promises to keep theirs, or one site's and one archive's report. A store that is leaving a copy, starting or has forgotten promises nothing |
| `emptying.go` | A copy's old place | The same bytes were read, checked, and synced at a new one |
| `ledger.go`, `enter`; `legacy.go` | Copies that lost | The slot is decided for other bytes, which two votes say are on two disks, or for a gap |
| `copies.go`, `keep` | A fourth copy of an undecided slot | The site has neither offered nor voted for it |
| `absent.go` | Copies of a track that the slot lacks | The lead track's outcome |
| `end.go` | Undecided copies beyond the end | The end is decided |
| `channel.go`, `wipe` | Copies made under another timeline, before the channel was agreed | The store has no outcome of it, and has offered, promised and voted nothing |
| `suspects.go`, `Unreadable` | Nothing: the copy becomes a suspect first | |
| `suspects.go`, `needless` | A suspect | The same bytes are held here again; or other bytes are decided; or two archives, together with the floor, `retention` or pressure |

## Files

| Where | What goes | Proof |
|---|---|---|
| `files.go`, `medialog/files.go` | A media file | No synced record names a copy in it, no copy is being written to it, and a peer has vouched that the records are current |
| `damage.go` | The media files from before the store forgot | It is admitted, and has every outcome and copy that it should of the channels that it runs. With too little room, it does without those that an archive or both other sites hold |
| `medialog/maker.go` | A new file that could not be allocated | Nothing was written to it |
| `statelog/log.go`, `sweep` | Older votes files, and ledgers with no current outcome | The checkpoint that replaces them is synced and named. A damaged file is set aside first |
| `statelog/damaged.go` | Files that were set aside | As for `damage.go`, once that is synced |

## Skips

| Where | What is left undone | Proof |
|---|---|---|
| `floor.go`, `raiseLowWatermark` | Voting on, learning and taking uploads of the slots below a floor | They are decided: by this store's reports, a peer's floor, or an archive in `recover` |
| `floor.go`, `expire` | Keeping outcomes below the floor | The store holds no copy there that two archives lack |
| `repair.go`, `wants` | Fetching a copy again | It is below the floor, or has expired, or was another site's duty and two archives hold it |
| `repair.go`, `startRepairs` | The same, until there is room | An archive holds it, or both other sites are known to |
| `scrub.go` | Reading a copy back | Two archives hold it, or it is below the floor |
| `statelog/frame.go` | The last write of the votes log | Neither it nor its echo is whole, as after a power cut |
| `suspects.go`, `mayRecover` | Waiting for an undecided copy that cannot be read | None is possible. It has had `wait_for_site`, or 30 s of reading as other bytes |

The waits that end in a gap are in [timeouts.md](../docs/developers/timeouts.md).

## What no proof covers

A promise or report is of the past. A disk or archive that is destroyed after it spoke leaves one place until a repair has run, and a copy that has gone bad counts until it is read.
