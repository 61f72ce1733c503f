# Reading the code against what it relies on

A model that wrote none of the code read the nodes, manifests, disk logs, archive and configuration against the HLS, DASH
and CMAF ingest texts, S3's rules and the libraries' own documentation. One reading of the store's and
packager's cores found nothing; the model and the simulator are the evidence there.

## Wrong answers

| Finding | How it was known | Fix |
|---|---|---|
| Manifests called every audio track stereo, and gave 96 kHz as a rate of 0 | An MP4 sample entry's channel count is a template field. ffmpeg 5.1 wrote 2 in all seven files tried, mono to 7.1. Every test had used the stand-in's stereo. | Read the AAC, AC-3 or E-AC-3 box. `TestChannelsAndRateComeFromTheCodecsOwnBox` |
| Two regions could share one place in a bucket, as `live` and `live/` | The check compared the prefixes as written, and the S3 client trimmed them. Stores would have freed a segment that was kept once. | The parser trims. `TestRegionsMayNotShareABucketHoweverItIsSpelled` |
| An S3 endpoint's path was dropped without a word | Only its host was passed on | Refused |
| A window could be shorter than HLS allows | `window: 3` lasts 5.97 s at 30000/1001, under three target durations. So did the default with segments under 1/3 s. Below 6 slots, the MPD's suggested delay pointed at the window's start or before it. | At least 6 slots, and over three target durations for each channel |
| `drop --channel ''` withheld frames from every channel, and printed nothing | Running it with bad input. To the source an empty list means all. | Refused. `TestDropRefusesAnEmptyList` |
| Keys and cluster files were replaced atomically, but not durably | renameio's README says that it does not promise durability | `disk.WriteFile` syncs the folder |
| A retired authority's certificate went on working at packagers and the source, on a connection that stayed busy | Three nodes each had their own server, and only the store's checked again | One `mtls.Server`. `TestABusyConnectionDoesNotOutliveItsAuthority` |

One guess was wrong. Reusing a removed channel's name looked like a way to get two bodies at one URL, and a check for it
was half written. Stores already halt such a channel, from the fingerprint on their disk.

Left at the time: leases were timed by Linux's monotonic clock, which stands still while a host is suspended. They now
count a suspend too, with no system call for each request.

## Written twice

Comparing lines found only import lists. The copies were alike in purpose and not in text, and showed only on reading:
three servers, three JSON clients, three JSON replies, five quiet logs and three ways to emit a metric. They are now
`internal/transport/mtls` and `internal/base/monitor`. A search for unreachable functions found none but five that only tests,
benchmarks and the simulator call.

Left alone: the judge has its own parsers and arithmetic on purpose, and each benchmark reads the kernel's accounts in a
few lines of a library. Two priority queues each spell out `heap.Interface`, as the standard library requires.

## Tests that were wrong

| Test | Fault | Fix |
|---|---|---|
| The judge | It excused gaps among frames that had been delivered | The excuse is gone; see [judge.md](judge.md) |
| `TestGaps` | It depended on the moment at which a page loaded, and starved its own pages | See [gaps-in-players.md](gaps-in-players.md#the-moment-of-joining) |
| `TestRealFaultsRaiseTheirAlerts` | It waited for an alert that one channel raises, and then expected two to be late | It waits for both |

Pausing real encoders had shown a fault that was then fixed and tested only on a fake clock. It is now
`TestPausedEncodersUseTheFramesThatWaited`, and passes.

## A second review, of `68e8816..a7aec07`

Another model read those changes and every changed test. It found no wrong bytes and no second outcome. Its faults, all mended, are in
[simulator.md](simulator.md#after-a-source-jumps-back) and [catching-up.md](catching-up.md#the-scrub). Of the tests it found that:

| Change | Verdict |
|---|---|
| The long run's drift is capped; two disks are lost only after the slowest link has delivered | Justified. Each old form broke a stated limit. |
| Three Shaka trials allowed a whole slot more | Looser than needed, and could hide a lost segment. Narrowed to what was measured. |
| `TestGaps` joins at one fixed moment | A real narrowing. Trials that join at the worst moment were added. |
| Tests that asserted that DASH leaves gaps out | Replaced by stricter ones |
| A drill starts 3 ms later for each channel | It hides no fault that was found, but a cold start of thousands of channels in 3 s is no longer tested. |

Left: a store holds a copy that comes too early for half a segment, and 128 of those make a stand-in encoder's other whole uploads wait.
