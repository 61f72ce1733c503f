# What a full or failing disk may free

## The problem

A store had one way to free anything: raise the channel's floor, which dropped bytes and outcomes together once two regions had
archived them. Three faults followed, each shown with real processes.

- With one of two regions down, no floor moved. The disks filled, and the healthy region listed gaps.
- One tiny channel that could not be archived had a copy in every media file, so no file could go, and every channel became gaps.
- A full disk raised its floors early. The outcomes went with the bytes, so nothing remembered to fetch a second copy again.

And a failed read counted as proof of damage. Six seconds of EIO deleted the only copy in reach, and one EIO on the votes log
deleted all the media that it named.

## Bytes and outcomes part company

Pressure now drops bytes and keeps the outcome. The site stays among the slot's holders, so the repair that already existed fetches
the copy back. That alone fixes the third fault.

It has a cost that we saw only afterwards: with a region down for days, outcomes would pile up in every store and packager, about
4 GB a day in a packager at 400 channels (scaled from 30 MiB for 11 minutes). The obvious fix is to raise the floor at the last
step. We rejected it, because peers adopt each other's floors, so one small disk would make two roomy ones drop their copies with no
alarm. Instead each store says how far it holds nothing, and the floor follows the least of the three.

That last step, which left a recording to one archive, has since been [taken out](bugs/full-disk-leaves-one-archive.md), and the floor that followed it too.
Outcomes now pile up only until the disks are full.

## Choosing the step

| Option | Why not, or why |
|---|---|
| A mark of free space for each step | Needs no state. But when another program fills the disk, every mark is passed at once, and the last step is taken before the first was tried |
| Walk each track's outcomes, oldest first | Frees a little of every file, so everything else must be moved |
| Walk the files, oldest first, once for each step (chosen) | Whole files come free. It needs an index of 16 bytes a copy |

We built only the last. A walk looks at 8,192 copies a tick, so by arithmetic a 10 TB disk
takes about 40 s a step. Pressure therefore starts at 1/32 of a large disk, and not at eight files.

## Two full stores must not rely on each other

Sites usually have equal disks, so they fill together, and each knows that "the other two hold it". Hints cannot be the proof. A store
marks the copy as leaving, and from then on denies keeping it; then it asks. Whoever marked last has the word of stores that had not.
If two ask at once both would be refused for ever, so the later site gives way. The model searches this.

Because the first to ask takes the oldest run of slots, and the next takes the run after, the three sites shed different whole files
without being told to.

## Moving copies

Files for each channel would need no moves, but would give up the one shared sync that makes the media log cheap (see
[media-log.md](media-log.md)). So a sparse file's copies are appended again. Under pressure "sparse" is three quarters used or less,
which moves three bytes to free one at worst. A half would be cheaper, but with differing encoders a file is often two thirds used,
and copies would be given up to get room that was there already.

The simulator then showed moves overfilling the disk that they were to relieve: a move takes room at once and frees it a second later,
so a deficit of two files took six more. Now moves wait while more than a file is about to go. Refills and hand-overs did the same
in bursts, and now count the bytes on their way.

## Suspects

We first meant to flag the outcome's entry as suspect. Every rule that reads "held" would then have needed a second condition. Instead
the copy leaves the entry exactly as before, and a separate set keeps its files and retries it. The same set takes the copies that are
salvaged from a damaged votes file, so nothing in such a file has to be believed.

Keeping the bytes was not enough. A site whose undecided copy was suspect said "no copy", so two seconds of failing reads at two sites
made a gap of intact media. Such a site now goes on waiting, for up to `wait_for_site`.

## Results

| Case | Before | After |
|---|---|---|
| One of two regions down, 256 MiB disks, 140 s | Gaps in the healthy region | 0 gaps |
| One stuck channel among 11, 400 MiB disks, 130 s | Gaps on the others | 0 gaps |
| A disk full for 7 s with differing encoders | Segments left at one site | 0 bad slots; 1,602 of 1,602 found at two sites |

## Two small things

Syncing 300 bytes into a votes file, 1,500 times on ext4 on a busy machine, in three rounds:

| Room ahead | Median, ms | Mean, ms | p99, ms |
|---|---|---|---|
| Allocated, 1 MiB at a time | 0.35–0.37 | 0.36–0.43 | 0.65–1.67 |
| Zeroed, 256 KiB at a time | 0.15–0.18 | 0.17–0.21 | 0.70–0.96 |

We shipped that with one write of zeros, having timed it and not counted it. The ingest benchmark then showed three times the bytes
written for small segments. The kernel caches a large write as one unit and charges all of it to each later write: 147 MB for those
1,500 syncs, against 6 MB. Zeroing block by block costs 12 MB and keeps the gain (median 0.13 against 0.28 ms, in one round).

A link dialled a paused peer every 150 ms, and the peer's kernel queued every attempt. Allowing only two at once would have slowed
the return from a partition, where attempts are lost and cost the peer nothing. So only an attempt that was accepted and is unanswered
delays the next, by 0.5 to 1 s.
