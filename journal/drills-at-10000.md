# Drills at 10,000 channels

## Problem

In [the runs of 4,000 channels](full-size-runs.md) the source fell behind, and the judge took minutes. `scenarios/friday-night.yaml` has 10,000, and creates and
ends 1,000 each. A drill could not judge a channel that came after its start, and on separate machines it left every call of the API and every fault of a node to the operator.

## One timetable

| Option for judging new channels | Against |
|---|---|
| Each observer follows the plan, and starts to watch what appears | Shards would hear of channels at different times, and their records would not merge. A channel that the cluster accepted and forgot would owe nothing. |
| **The seed and the start fix each channel's name and slots** | The call must name its start, some seconds ahead. So a channel that starts at once is not judged. |

The same timetable lets `lockstep host --drill` break its own nodes, so no machine is sent anything during a run.

Reading that path showed a hole in the judge. On separate machines an observer excused a store for as long as it did not answer. A store that was lost for good would so have excused its
channels for the rest of the run, and with them the pause that mending is there to prevent. It now excuses 15 s, as on one machine.

"Half its processor time" is a packager that is stopped for 50 ms in each 100. A limit in cores would mean something else at each load.

## What was slow

These are single runs on a machine that was busy with other work.

| At 10,000 channels | Before | After | Cause |
|---|---|---|---|
| `BenchmarkJudge`: 4.5 million listings through a rolling restart | 165 s | 7 s | Each track searched every outage's list of channels (133 s), each channel all of the source's losses (11 s), and each answer was placed in its slot with big fractions (4 s). |
| The source's `BenchmarkReconfigure`: one change of plan | 209 ms | 10 ms | It set every channel up again, and sent nothing meanwhile. The scenario makes 17 changes a second. |

We first took the source's limit for its sending, and gave that four threads. **It still never caught up.** A late source noted each late frame in its record, which was a quarter of its time
and more in the collector, and answered each observer with 450,000 ranges. So one moment's lateness made it late for good. It now notes its own lateness once for each site.
With 10,000 channels, 60 sockets that stood for encoders, and 17 changes of plan a second, it took 1.2 cores. It made up a second that it had lost at its start, and then sent no frame over 50 ms late.
That was 15 s over loopback, and no network has been tried.

Three more costs came from profiles of 250 channels. Their gains were not measured alone.

- An observer parsed the whole plan at each change, which was 15% of its time. It now parses what differs.
- A packager decoded every protected channel's record whenever its metrics were read, which a drill does each second. That was 9% of its time.
- Relays kept a buffer for each connection, copied every read, and wrote each by itself. What is left of them is system calls and waking.

Mending is still timed by asking the stores, since only they know who votes and holds. Copies are now counted 16 channels at a time, and a round stops at the first batch that is not whole.

## What the first runs showed

**The smallest synthetic channel is 283 kbit/s,** whatever its ladder says, since each frame has headers and a mark. A link's `capacity` goes by the ladder. Our first small scenario had 80 kbit/s on paper, so its links
carried 0.7 times what was published, and live stopped as mending began. It now allows for that.

**An end that falls in a pause is decided after its last slot.** For a few tens of milliseconds the last playlist is then served without `EXT-X-ENDLIST`, and the judge called that two manifests for one edge.
Packagers treat the end as one more step forward ([changes-of-plan.md](changes-of-plan.md#a-channels-end)), and the judge now does too. So it blames a playlist that lacks the tag after any region has shown it.

## The runs

All are `friday-night-small.yaml` with fewer channels, in two groups, on cores that other work shared. Lags are in ms, as median / p99.9 / worst. **Neither 3,000 nor 10,000 channels have been run.**

| Channels; cores | Bad slots | While the second site was silent | Whole run | Cores: stores and packagers; encoders; the rest |
|---|---|---|---|---|
| 250; 4 | 16,370 | Live had stopped | | 2.6; 0.5; 0.6 |
| 150; 4 | 15,198 | Live had stopped | | 1.8; 0.3; 0.4 |
| 200; 8 | 1 | 326 / 670 / 682 | 306 / 1,904 / 1,985 | 2.6; 0.5; 0.7 |
| 450; 12 | 0 | 338 / 627 / 648 | 356 / 3,171 / 3,962 | 4.3; 0.8; 0.9 |

The first had the narrow links, and no idle core. The second had none either. Its links timed out, the relays held 5,000 connections, and the control log had no leader, so nothing was mended before the cut.
We did not trace that further. The third's bad slot was the observer's own request for a recording that ended as it started. In the last two, mending gave three voters in 11 s, and two copies in 16 and 18 s.

Two moments are slow in both, and **are not traced**. One is 10 to 12 s in, when the starved packagers are due to hand over; with no other fault, one slot's median was 1,457 there, against 350 before it.
In a profile of those seconds, packagers spent 16% on taking in changes of plan and 18% on the archive, and stores 19% on mapping their media logs ahead, in a memory file system.
The other is 13 s after the loss, when the new voters take their copies: 1,168 in the last run.

The steps for separate machines were tried with 15 `host` processes and two shards on one machine, with 60 channels and a pause in place of the cut. There was no bad slot.

## A late shard excused every channel

A second reading of the source's shards, by a model, found that the judge took one shard's holdup for the whole source's. A gap of any channel at that time was then excused. A holdup now names the channels that its shard feeds at that site.
Runs with shards before this fix may have counted an avoidable gap among their `source_gaps`. A shard that stops still leaves every channel in doubt, as a lone source does.
