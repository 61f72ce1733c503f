# The archive is a chain of indexes that any packager may extend

**Problem.** Stores delete a slot on two regions' word that it is archived, so that word must be true
after any crash. A packager with an empty disk must find where to resume without reading a month of
objects, and four regions must hold the same bytes without talking.

**Choice.** One object for each track and span, and one index for each channel and span. The index is
written last, and only after the one before it. The newest index alone then proves everything below it.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Size of an object | 30 slots of one track: 47 objects a second at 400 channels | One for each segment is 1,200 a second, with two syncs each. One for all tracks would not play. |
| Where to resume | Indexes are named 99999999999999 − slot. S3 lists only upwards, so the newest comes first: one listing and one read. A test counts those two calls at 3 and at 63 spans. | A "head" object must be replaced, so a slow writer can move it back. A full listing grows with age. |
| Who writes | The first by rendezvous hashing; the next only if the first is dead or stuck ([why](archive-load.md)) | Leases need a clock and compare-and-swap. Two writers make the same bytes, so a race is safe. |
| Long silences | Spans of only gaps share indexes of 1, 2, 4, … spans | One for each span is 525,600 objects for a channel that was configured to start a year ago. One for each run "as found" would differ between a region that watched it and one that caught up. |
| Index in the track object | A `free` box at the front | At the end, a reader needs the size first. With none, a lost index could not be rebuilt. |
| Upload to S3 | One streamed PUT, retried from the top | Multipart leaves parts behind when its writer dies, and buffers each part. The cost is S3's 5 GB limit. |

The doubling has a price: during a silence the archive trails by up to half the silence's length. The
stores hold that as one range, so it costs no disk.

**S3's documentation** (the user guide on conditional writes, uploads and directory buckets; the
references for PutObject and ListObjectsV2) settled four things. A racing conditional write can get
409, which means "try again" and not "exists". A page may be short while more follow. One PUT holds
5 GB at most. And directory buckets do not list in order, which would have made a packager resume from
an arbitrary index, so they are refused. SeaweedFS 4.18 passed the backend suite unchanged, and a
proxy injects the 409 and the short pages. It held its first conditional write for 19 s, and eight
racing writers of one key took 2 to 27 s: one more reason for the others to wait, not race.

**A bug that the tests found.** A region cut off from the stores asks the other regions once it has
had nothing to write for over two spans. That wait began again after each span that it copied, so it
fell further behind for as long as the cut lasted. It now asks again at once after a success. Reading
the code had not shown this; a test that ran 20 spans on a fake clock did.

**What is never given up by itself.** If stores have freed a slot and no region has it, a disk may
only be unmounted. A packager that skipped ahead would turn that into a permanent hole, so it waits and
says so, until `lockstep archive abandon`. It skips only what marks show that retention has deleted.

**Evidence.** 100 seeds of random faults (failed calls, lost answers, wrong bytes from a store, regions
down, packagers restarted) with stores that free at the earliest moment. Each claim to the stores is
checked against the folder as it is made. All ended with three identical, complete archives.
`test/archive` does the like with real processes, SIGKILL in mid-write and SeaweedFS.

**One lost segment stopped a channel for ever.** A review emptied both disks that held a listed
segment. No region could finish that span, so stores never freed the channel again, and `abandon` could
only give up the whole history. Recording the slot as a gap would rewrite a published manifest. Instead
`lockstep archive salvage` writes the object with a `free` box of the segment's size in its place: the
index stays true, offsets hold, and the packagers adopt the object as they would a colleague's. We
rejected a mark that lets packagers skip whatever they fail to fetch, since a store that is merely
restarting would then cost real segments. The command acts only if every store and region answers.
