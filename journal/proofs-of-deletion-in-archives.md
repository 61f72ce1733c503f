# What an archive must know before it deletes, skips or vouches

Most of the archive's bugs were one mistake: a name, a header, a note or the newest index was taken for the bytes behind it. Each is true of what
packagers write, and none survives a restore. So a model went through `internal/archive` for every call that deletes or replaces, every place
that passes over slots, and every report of success. This is the list. Paths are under that folder.

A read has five answers, and they are kept apart.

| Answer | Shows | From |
|---|---|---|
| Not found | This place lacks it. The place may be unmounted | A missing file, S3's own XML 404, or a packager's marked 404 |
| Damaged | The bytes were read and are wrong | A checksum |
| Unreadable | Nothing. It is a reason to rewrite, never to give up | EIO, EBADMSG or a refused open, in a folder |
| Expired | This region has let it go | Not found, below a mark. For a viewer, every region must say so |
| Any other error | Nothing | |

## Telling the stores that a slot is archived

Stores free on this word, so it is the one that loses data. It is the least of three slots (`record.Extent.Held`), and `stint.vouch` sends it only after reading the claim again.

| What | Proof | Where |
|---|---|---|
| An object that this packager wrote | Each segment matched its decided checksum on the way in. A folder synced it. A bucket took a checksum, and gave its last 64 bytes back | `object.Track.Body`, `blob/folder.go`, `blob/readback.go` |
| An object that was there, with no index | Its own index, every segment and its size were read and match | `record/adopt.go` |
| A span that was there with its index, and that the stores still have | The index matches the outcomes. Its init segments, and each object's own index, last segment and size, were read and match | `mend/check.go`, `mend/span.go` |
| A span that the stores have freed, in an archive with a new id | Its names are in a listing. Nothing is freed on that: it is only passed on the way | `mend/fill.go` |
| The run beyond the holes, for disks under pressure | The same as for a span that the stores still have | `mend/follow.go` |
| A hole below the stores' floor | Every region that could have it gave a verdict; for a missing index, an archive with a past did. Or `confirm --history` | `mend/span.go`, `mend/void.go` |
| A hole above the floor | Never, whatever is confirmed. It needs fillers from `salvage`, or to pass the region's retention | `mend/check.go` |
| Slots below a mark of expiry | They are below the stores' floor, or older than the retention that the report names, or every store and region has said that it lacks them. Holds among them were copied first | `Mender.Wanted`, `Filler.passOver` |

## Deleting and replacing

| What | Proof | Where |
|---|---|---|
| Old spans | The longer of the recorded retention and the file's; two sites confirm the file; the claim is in order; age by the earlier of the clock and a decided slot; no hold in the file or on record | `stint.cutoff`, `expire.Below` |
| Track objects with no index | The same, by the slots in their names | `expire.Deleted.strays` |
| Old spans, on a full disk | The operator's `confirm --retention`; age by the earlier of the clock and the newest index | `audit/room.go` |
| A mark | A later mark is durable | `expire.Mark` |
| A folder | The kernel's: `rmdir` takes only an empty one, and no link | `Folder.Delete` |
| A partial file | Untouched for 10 minutes. Its writer, if alive, fails and tries again | `Folder.Sweep` |
| A track object is replaced | Every segment of the new one matches the index, or is a filler; otherwise the write fails and the old one stays. With other contents under a whole header, only `repair` or a viewer's failed read does it | `record/supply.go`, `audit/repair.go` |
| An index is replaced | It is missing, damaged or unreadable. Its own objects count before another region's index, unless the stores contradict them. `repair` refuses if those two differ | `record/index.go`, `audit/repair.go` |
| An init segment is replaced | It matches the digest in its name. A track's first must match what is left of the copy or its checksum; with neither left, a region's word comes before the stores' | `record/init.go`, `shelf.Set.InitFor` |
| Bytes are erased | A takedown that two sites sealed, or that the archive has marked. A neighbour becomes a filler only if the stores have freed it and every region says that it has no whole copy | `mend/erase.go` |
| A segment is given up | After its span was seen decided: no store holds or doubts a copy; each answers 404 for the bytes; then each region lacks them; none is refilling. `repair` undoes it | `audit/salvage.go` |

## Skipping

| What | Proof | Where |
|---|---|---|
| The recorder leaps to the floor, or past an object | The hole is noted in the archive first, and stops the report | `record.Chain.Skip` |
| A refill leaves out old slots | They are past the cutoff and below the floor, and not held | `Filler.Step` |
| A new archive starts late | Every region answered, one has expired the slots, none has their media, and none knows of an earlier archive of this region that would keep them and was not seen to expire them. What turns up later is copied all the same | `mend/void.go`, `mend/glean.go` |
| A walk passes a hole | It goes on at the first later span of which any region has an index or an object | `Shelf.Following` |
| `abandon` | A store has freed the slots, and the region lacks something just before them. It hides nothing that is there | `audit/abandon.go` |

## Reporting success

| Command | Says so when |
|---|---|
| `verify`, `repair` | Every byte that the region has was read, also below its mark; the place is not empty; and its end is near the other regions' and the stores' floor. It names a region that it could not compare |
| `list` | A span is `recorded` if its index is whole and its objects are listed |
| `salvage`, `abandon`, `confirm` | The write has returned. Otherwise they fail, or say that nothing was changed |

## What is still taken on trust

- Bytes that were whole stay whole. Damage behind an index, in the middle of an object or below the stores' floor, is found by a viewer or by `verify`.
  Reading everything at each start would cost the stores' whole retention, and on an upgrade the whole archive.
- Objects that vanish under a running packager, while the claim stays, go on counting until the patrol has written them again. A restart checks
  them, and lowers the region's report meanwhile.
- A region with a short retention counts as one of the two copies. After that time a slot is in fewer places, as the cluster file asks.
- A new region that copies oldest first can lose a race with another's retention. The hole is real, and is reported.
- A channel that leaves the cluster file is recorded no further, even by a region that was behind.
