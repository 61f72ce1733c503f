# Failures that were seen and not traced

A model that wrote none of the product read what these runs left, and ran none of them again. The nodes' own logs had not been kept. None has a marked test, and a later pass does not explain a failure.

The drill `region-down-small-disks` [has since been traced](bugs/judge-counts-no-archive.md), and so has [a lasting pause on full disks](bugs/absent-site-holds-the-reserve.md).
So have [an output's manifests that differed in an upgrade](bugs/window-follows-deletions-heard.md).
So have [a repair that found no room](bugs/uploads-take-the-repairs-room.md) and [a file that was freed late](bugs/copies-wait-for-a-distant-mark.md).
So has [a slot at one site in a test of full disks](bugs/undecided-slot-taken-for-a-lost-copy.md).

## Seen once, on saturated processors

| What was seen | What is known | What is not |
|---|---|---|
| A start with 2,000 small channels and spread epochs, with seed 86382 and no fault, had [4 avoidable gaps](the-mix-measured.md#overload). | The cores of the encoders and packagers were 92% busy, the stores' were not, and there were 557 ballots a second. | Why starved stand-in encoders closed segments early, as they did when [it was repeated](the-mix-measured.md#the-gaps-with-logs-kept). |
| With links of 40 Mbit/s under 64 Mbit/s of channels, 3 of 48 segments that one site had whole became gaps. A quieter run passed. | A store logged that its peer had sent no bytes for 1 s. The test's own proxy carried that link. | Whether the proxy or the store stood still. |
| `overlapping`, with seed 876389078, had 18 avoidable gaps, 187 slots that could not be fetched and 669 late ones. The same seed passed on a later build, with cores of its own. | Three or four drills shared three cores. The printed examples are from the first 25 s, in which several faults overlapped. No body was wrong or unsaved. | Whether the site with the copy kept up. The judge knows only of the faults that the drill makes. |
| `overlapping`, with seed 3948572750, had 13 live manifests refused in one region for about a second. That region was cut off from one site, and a second had just been paused. | The machine had over 400 threads waiting for 32 cores. The same seed passed on that build with cores to spare. | Whether a process stood still. |
| `long-pause` had 270 late slots. Its backlog was listed within 36 s, against 33 s in a run that passed. | Five drills shared eleven cores. No slot was lost. | Whether its stores lacked processors. |
| Three [audit runs](audits.md#the-api-mending-feeds-encryption-outputs-disks-and-upload-streams) had avoidable gaps. | In one, the audit's own head end lagged. | Anything more, since their records were not found. A fourth such run was a real bug. |

## System tests on saturated cores

A model ran these again on three busy cores, with the logs kept. Those that it traced are [a slot whose encoders were killed](bugs/test-kills-late-ffmpegs.md), [a recording that was read too soon](bugs/test-reads-an-open-recording.md),
[a stall of hls.js](bugs/test-player-lacks-its-workaround.md), [three stories of head ends](bugs/stories-need-a-punctual-feed.md) and [drills whose stores start slowly](bugs/slow-start-spends-the-margin.md).
So are [lost slots of sound](bugs/lagging-encoders-pass-for-punctual.md), [a starved ffmpeg's backlog](bugs/starved-ffmpeg-loses-its-backlog.md), [the wrong site's sound](bugs/wrong-programme-beats-lagging-sites.md) and [a viewer who was cut off](bugs/live-viewer-cut-off-for-rewinds.md).
So are [the stalls of players with parts](room-for-real-time-tests.md). These are left:

| Test | What is known | What is not |
|---|---|---|
| `TestALossAtOneSiteOrTwoIsNeverSeen` once had two gaps in slots that only one site was fed. | That site's pictures missed the last deadline, and its sound came. It began just as every site starts a second ffmpeg, on three cores that a drill was also using. In later runs on crowded cores, ffmpegs with pictures waited 18 times as long as they ran. | That they were starved in that run. The encoders logged nothing. |
| `TestASiteThatMissesAJumpComesBackInStep` once lost one slot on two channels. | The only site with it missed the last deadline. It passed one run on three cores that another test had saturated. | Whether another site was on time. |
| `TestEventsOutliveTheSiteThatTakesTheirPushes` was [once on air again after over 8 s](events-that-run-themselves.md#room). | Both new senders reached the gateway 4 s after they were started. In two runs on three cores, senders took under 0.5 s to start, and were on air within 5 s. | Whether they started late. It was not reproduced. |

All three passed when they shared ten cores with each other, and with twelve x264s for 20 s. The senders were then on air again after 5.7 and 6.5 s.
The first two are in packages that could together fill CI's machine, and [no longer run together](room-for-real-time-tests.md#the-system-tests).

Five drills that shared three cores never began to publish. Their relays, which have one thread there, had run for about a sixtieth of the time that they had waited, and held 5,000 to 11,000 sockets each.
With a higher priority that fell to about 550, but the stores' syncs then took over 5 s. In one pair of drills beside 15 busy loops, both failed with and without that priority, so the relay was not changed.

## Seen in five recorded upgrades from `c35a30af`

Three ran at once on four cores, and their recorder stood still for seconds at a time, so their checks of time say nothing. In one of those and in a later one, a region stayed on `c35a30af` throughout, and none of 49,728 comparisons of manifests differed.

| What was seen | What is known |
|---|---|
| With 70 s of retention, one region's archive ended with stray indexes of expired spans, the oldest written 190 s before. | That run was saturated, and the region was catching up. The same seed left none on cores of its own. |
| Six DASH Periods had no cause that the checker knew of. | The first four were within 10 s of a pause of two stores, in the saturated run with both releases. That seed had none on cores of its own. |
| On cores of its own, a store fetched three copies in each of three slots, though the encoders' bytes matched and the last fault was over 20 s old. | Nothing was late or wrong. The saturated run of that seed had it too. |

## Seen while checkpoints and pushes were tried

| What was seen | What is known |
|---|---|
| A drill of a drained group had 36 gaps in 7,128 slots, which its judge excused. | Five drills had started at once, and its logs were not kept. `scenarios/drained-group.yaml` then had none in 47,160. |
| A throwaway scene in the simulator made gaps when links were starved after a pause, or had round trips of 900 ms. | Its judge was not told of those faults. It did so whether or not slots were put off. |
| A copied track lacked one picture after a hole of 4 s in its push. | Each such hole made one live gap. Nobody checked that its late copy reached a clip. |
| While a push port was flooded with junk on saturated processors, the running push had a gap and a new sender never got in. | Of two other floods, one dropped a new sender, and neither harmed the running push. |

## Seen in a second reading of slow machines

| What was seen | What is known |
|---|---|
| With parts, a stalling host and a slow disk, 24 channels fell 24 to 96 s behind in five drills of five, with no gap. Connections through the relays rose about tenfold. | The cores were saturated where that was measured. One of the five ran a build from before stripes and the straight path. Without parts, the same faults and a site's loss gave no bad slot. In one run, fetches between healthy stores timed out first, and each new connection costs a handshake. |

## Seen on crowded cores, after stores learned to be behind

A model that wrote none of [those changes](doing-less-when-behind.md) read these logs and the code, and ran none of the tests again.
It found no wait that those changes leave without a bound. The rule for gaps reads neither how far a store is behind nor its slack. Slack lengthens a route's wait up to the 2 s that overload already gave it, a spare copy's by a segment, and a fetch's silence up to 5 s.

| What was seen | What is known | What is not |
|---|---|---|
| Under the race detector, five tests of `storenode` gave up after 30 s. Two waited for a gap. | Their encoders fall silent, and no store gives a silent encoder up while no two stores keep up. That rule is older, and has no limit. Their progress reports list no pending copy, so a short copy cannot have made a store read as behind. Three stores took up to 6 s to start. The package passed under the detector on cores of its own. On the shared ones, the build before also failed one of the five, whose gap came only after about 20 s. | That the stores were overloaded throughout, since they do not log it. The other three wait for what overload also withholds or slows: a vote with no encoder, a slot that needs no spare copy, and the removal of damaged files. They were not traced further. |
| `partition-whole` had 200 bad slots and `tiebreaker` 73, as eight drills shared eight cores. | The printed examples went bad in the same ten seconds of the clock, when up to 30% of the machine's time was stolen. In both, a packager's link timed out with no fault on it. In one, all three stores also timed out handshakes, and a member found its disk slow. A third drill's worst lag, 3.7 s, fell in those seconds too. | Whether the build before would have passed. One slot was called unsaved while two sites gave the judge no answer. A store that has just had a long wait gives a stalled fetch 5 s in place of 1, which may have added to the lag. |
| At idle priority under a load of 280, a test of `packager/web` read the header line `Co`. | Its connections have a deadline of 20 s, and it failed after 21.3 s. Go's `bufio.Reader.ReadLine` returns the start of a line with no error when a read fails, so the deadline shows as a malformed header. Three other tests of that run met the same deadline. | The bytes were not kept. |
