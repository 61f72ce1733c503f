# What holds a store's throughput, and what a small cluster pays

## The problem

Two results were not explained. Flat out, a store [stopped near 11,000 small segments a second](upload-streams.md#more-cores-still-add-nothing) while it used 1.2 cores.
And ten channels that sent a chunk for each frame [cost 1.3 times](serving-cost.md#beside-other-origins) what they cost `01d3ce3`. Both are now traced, and neither is removed.

## Flat out, uploads wait for the core's lock

These are runs of `go run ./bench/ingest -size 11200 -channels 500 -clients 1024 -sites 2 -streams`, with its sender changed. Three ran at once, each on nine cores of a quiet
32-core machine. Only the first row was profiled, which costs it a little.

| Sender | Store's cores | Thousands of segments a second |
|---|---|---|
| As it is | 8 | 8.2, 9.2, 8.2 |
| It does not wait for one slot's answers before it starts the next | 8 | 10.5, 10.0, 10.3 |
| It keeps all three streams busy at once | 8 | 9.4, 9.4, 8.8 |
| Both | 8 | 8.8, 10.7, 9.0 |
| Both | 2 | 9.2, 12.0, 9.7 |
| Both, with 3,000 uploads in flight | 8 | 10.9, 9.2, 9.7 |

So neither the sender's order nor its window is the limit. In the first row, the goroutines that parse streams worked for 3.3 to 3.7 s, and waited 6.4 to 7.4 s for locks.
The core's lock was in use for only half of each run. But a parser takes it at least three times for each upload, and so stands still while the core takes an envelope,
a batch of copies or a tick. Parsing and the core take turns, where they should overlap.

| Option | Result |
|---|---|
| Spin for 60 µs before sleeping on the lock | 7.7 and 7.9 thousand a second, against 6.8 and 5.8, on a busy machine. So waking a waiter is part of the loss. Each segment cost 3 to 12% more, and stores are more often short of processors than at this ceiling. Not kept |
| Parse without asking the core, and ask once for each batch | Not built. Refusals and reserves would be decided after the bytes were read. By arithmetic it gains at most two times |
| Split the core by channel | Not built. Only this can reach three times on 8 cores |

## The small cluster pays for the control log

The wrong guess was that chunks had become dearer. With 240 tracks of 25 chunks a second, profiles taken side by side had 10,700 samples under the upload handler in `01d3ce3`, and 10,200 now.
The difference is a fixed cost of the three stores that are members of the control log: heartbeats, repeats of the commit index, the members' reports, and the threads that these wake.
The first lap of the larger [ring](store-bytes.md) adds to it in a short run.

With twelve tracks of 3 Mbit/s (`-channels 2 -size 750000 -chunks 50`), three stores took 0.24 cores in `01d3ce3` and 0.35 now. That was one run, side by side on a busy machine.
An idle leader now repeats itself every 125 ms, where it did every 20 to 40, and that build took 0.32 in the same run. On the quiet machine it took 0.22, 0.20 and 0.21, against 0.29, 0.21 and 0.23.
A longer `CommitTimeout` would save more, but followers would learn of each change later.

## Smaller savings

Profiles of stores with 417 channels are flat. Outside the kernel, TLS and hashing, no function has 1%. These changes each remove up to about that much:

- A ledger looks for a recent slot where it would be if each slot had its own entry, before it searches.
- An answer to a packager looks up no slot above the store's last vote.
- A copy's init segment is not hashed again for each slot.
- The adapter's progress reports take two allocations, where they took several for each track.

Flat out, they gave 8.2, 9.2 and 8.2 thousand segments a second together, against 7.4, 9.4 and 7.8. That is within the runs' spread. Pointer receivers for `timeline.Grid` gained nothing measurable, and were not kept.

Those stores' 4.5 to 6 GB is the size of their rings, as [the manual](../docs/disks.md#memory) gives it: 110 s of ingest. Touching it for the first time was 6% of their samples in the first minute.
