# A packager's second round: fresh memory, the spool and wakings

[Homes](homes.md) left a packager dearer than the first release wherever it had viewers or small channels. The target was half.

## Where the time went

`perf` on a quiet 32-vCPU AMD EPYC, one run, in percent. Columns overlap.

| | Scheduler; the runtime's monitor | Archive's files | Page faults | Also |
|---|---|---|---|---|
| Real size, no viewers | 23; 14 | 18 | | Fetching 27 |
| Real size, watched | 14; 7 | 9 | 11 | Copying 13, clearing memory 7 |
| Small, no viewers | 22; 11 | 40 | 4 | |
| Small, watched | 20 | 18 | 8 | Allocating 11, gzip 7 |

## Changes

1. **Large buffers come from `base/spare`.** `sync.Pool` keeps a set for each processor, and drops it at collections. A synced small file also gives its pages back.
2. **The spool takes only what the cache drops unrecorded.** Small channels then seldom touch it. A large segment is written from where it was
   received, and read back into the recorder's own buffer. The price: if an archive's write fails, what it had taken from the cache may be fetched again.
3. **Periodic work ends on a shared beat** (`timeline.OnBeat`): ticks, sweeps, the event loops, and the recorders' looks and writes. By arithmetic, timers had
   woken an idle packager 300 to 600 times a second. A held request's timeout may now be 20 ms late, where it was 10.
4. An index is read in one call, where it went through a pipe. `clip` downloads while it writes.

Small live segments came to share a request at the same time, so the watched rows include that.

`go run ./bench/packager -span 5 -regions idle,watched NEW OLD`, with `-channels 16` and with `-channels 150 -scale 0.005`, all four clusters at once on the quiet machine.

| Core-ms a channel-second, ours / the release's | Before, one run | After, three runs |
|---|---|---|
| Real size, no viewers | 6.6 / 10.3 | 4.9 / 11.3, 4.9 / 8.6, 4.6 / 8.5 |
| Real size, watched | 12.8 / 12.8 | 9.9 / 12.8, 9.0 / 11.7, 8.7 / 11.2 |
| Small, no viewers | 1.35 / 1.14 | 1.03 / 1.14, 0.92 / 1.00, 0.89 / 0.92 |
| Small, watched | 3.39 / 2.70 | 2.24 / 2.56, 1.98 / 2.37, 1.96 / 2.16 |

The floor at real size with no viewers is 2.3, by arithmetic on unit costs from another machine of the kind, so we are at about twice it.
Small channels are far from theirs. At this span a channel makes 0.7 durable files a second, which by the same costs is 0.48; the default span makes a sixth as many.

## What failed

- **Each change's own gain is not known.** We ran nine builds at once to learn it, and they overloaded the machine: clusters fell behind, and at real size viewers got 503s.
  Those runs do not count. On a busy machine, one run of 10 real-size channels took 8.7 to 7.5 with no viewers, and 13.5 to 11.0 watched, before the writes shared a beat.
- Two or four processors for the runtime, and 2 ms of timer slack, were among the nine. They showed nothing that we would trust, and stayed out.
- **`start=` over 6 hours is still slower than the release**: 35 ms against 23, from 45 against 24. That is `bench/origin history` with `recordingSlots` at 10,800.
  Its profile is flat, and an index is three times as large as it was. Reading 4,096 slots at a time and not 1,024 gained nothing (35 against 34), and was taken out.
- `clip` of 40 s shows no gain. Longer ones were not timed.
- With 150 small channels and no viewers, peak memory is 168 to 226 MiB against the release's 69 to 77. It was 174 before. We did not find the cause.

Not built: one object for all of a span's tracks, which is the way to fewer files and syncs but changes the archive's format; and receiving without TLS's two copies.
