# Running a cluster on one machine

`lockstep up`, `lockstep host`, drills and system tests all start nodes through `internal/operator/local`, as separate processes
with the command lines of a real deployment. Goroutines in one process would start faster, but could not be killed or
paused, and those are the faults that matter.

## When to format

A formatted store claims that it has never voted. Formatting any empty folder would be convenient, and would turn a
lost disk into a store that votes twice. So `up` formats only if every node's folder and every archive is empty, and
elsewhere formatting is a command of its own.

## When it is live

The first rule was "each playlist ends on a segment". On resuming, a region first lists the end of its earlier life,
which passes that rule while the time between is still undecided. The rule is now a segment whose slot ended after the wait began.

## Backup regions, and ffmpeg

Manifests can list every region, so that a player fails over by itself. With that on, ffmpeg 5.1 opened all four
regions' copies of every rendition and logged "Cannot reuse HTTP connection for different host" as an error each time
it moved between them. It still decoded. But ffmpeg is the first thing that many people point at `up`, where all
regions share a machine and a backup is worth nothing. So `up` lists them only with `--backups`; `init` always does.

## Restarted encoders

We expected the promise to be tight: an encoder restarted exactly one segment before a slot must make that slot. It
has a whole slot to spare. At 400 channels, all 2,400 tracks also made the slot that began at the very moment of the
restart, in both runs. The simulated path to those two sites takes 90 and 180 ms, and the process starts sooner than that.

One earlier run failed, on a machine at twice its capacity: the restarted site's store had one track's slot as never
delivered, though it held the bytes and the slot was published. Three more runs did not repeat it. From the code, an upload
that begins after the store has fetched and decided the slot is not recorded. That is the likely cause, and it is not proven.

## Ports for tests

Test packages run side by side, and tests kill nodes and start them again, so a port that was free a moment ago is not
enough. A test reserves a run of 200 below the kernel's range for outgoing connections, by holding the first of them
open on UDP. The kernel ends the reservation if the test dies.
