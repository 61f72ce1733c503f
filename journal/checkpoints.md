# Checkpoints beside the log

## The problem

A store with 500 encrypted channels built a snapshot of 12 to 14 MB under its lock every 18 s, for 55 to 289 ms. Then no vote was synced until that and its
ledger were on disk. The longest set off ballots, and made the worst slots of a run. A checkpoint waited for a lull, and channels with spread epochs leave none.

**Why so large.** In one snapshot of 14.7 MB, 13.7 were init segments and presentation records: 10,306 of them, since each track keeps every site's, and each new key makes a record.
Keys were 0.5 MB, and all else 0.5. It grows further with a backlog, by about 180 bytes for each open slot of each track.

**Why so often.** Each write takes at least two blocks, and there can be 500 a second. So the log grows by up to 4 MB a second whatever it says.

## Options

| Option | Against |
|---|---|
| Keep init segments in a file of their own | A new format, which must wait for the version gate. A backlog would still make the snapshot large. |
| Compact the old file on another goroutine, without the live core | The core drops init segments, suspects and channels with no record. They would stay for ever. |
| Write each channel again into the log, and delete old files once all are | Two votes files are then live, which earlier releases would misread. |
| **Take the snapshot a few channels at a tick, and write it beside the log** | Chosen. The files are the same as before, so it needs no gate. |

The others were not built.

## How it works

1. Each tick takes channels until it has touched 512 KB. A channel that is taken gathers the records that it saves from then on, outcomes aside.
2. One write ends the snapshot and closes the ledger. It goes to the old file as usual, and hands the host a *draft*.
3. The host writes and syncs the draft on another goroutine, while writes go on in the old file.
4. One write *switches*: it copies those few writes after the snapshot, syncs, and renames the file. Old files are deleted on another goroutine too.

A crash before the rename leaves the old file, which is whole.

## What needed care

| Case | Rule |
|---|---|
| The draft raises the ledger's number, and two records name it: the store's own, and a new channel's. In the old file, either would make a start drop outcomes. | Saving one forces the switch, and votes then wait for the draft. |
| A channel is dropped by leaving it out of a snapshot, with no record. | It is dropped as the snapshot ends, and its copies are freed at the switch. |
| Emptying sparse ledgers walked every outcome of the store. | Each channel does its own as it is taken, and that counts against the tick. |
| A start, a loss of state and a channel that is booked anew must disown records before anything more is said. | These still take a checkpoint at once, under the lock. |

The tests cut the power at every call of a draft, and compare what a start reads from the draft with what it reads from the log that never had one.

## Measured

`BenchmarkCheckpoint` has 6,000 tracks, each with 4 KB of init segments and ten open slots. All its work takes 108 ms, and the longest tick took 7 ms, on a busy machine.

Real processes were measured only together with [turns at the lock](turns-and-windows.md), which has the figures. Over a run of 500 channels, no store had a turn over 30 ms.
We had expected the lag in a site's loss to fall with that. Three runs of each build do not show it beyond their noise: the slot in which the site dies is still the worst.
Real disks were not measured.

## A second reading

It found no loss. For it, a build began a checkpoint whenever it had none under way, and took 16 KB at a tick. Drills of 130 s killed one store 28 times while channels were created and ended,
and all three 19 times. Each store made about 600 checkpoints, no slot was bad, and every listed segment was read again. Full, failing and old disks, and upgrades from `c35a30af`, passed with that build too, as did a store that went back to `c35a30af` before the gate opened.
A killed process loses no unsynced write, so a loss of power rests on the unit tests and the simulator.
