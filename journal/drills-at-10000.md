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
