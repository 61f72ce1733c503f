# One rule decides a gap

## Problem

52 of 385 bugs were about when to give a slot up. The answer was spread over a dozen files, and drew on five messages that had each been added for one bug.
Two things kept going wrong. A store inferred a peer's encoder from its ejection message, which is a hint for routes, or from the lack of one. And each wait had
its own list of who deserved it: a reprieve for a site that restarted, another wait for one that had asked about the slot, a third for one that had said it was full.

## Decision

**One status.** A store states the source's time, its encoder's state and which tracks it is bringing, in one message. Hints for routes travel in it too, in a field that the rule is never given.
Room is the same for all of a store's channels, so it stays in the heartbeat.

**One rule.** `store/gaprule` is pure, and its table test has a row for each old bug. The third site has one last deadline if it has been heard since the slot's end, whatever delays it.
After a pause it has `Comeback` if it has been heard since the pair met.

`Decide` judges the peers. Whether to pass over the site's own silent encoder, and whether another track may bring a cue, are two more small functions of the same statuses.
What the site's own encoder has pending is still worked out in the store (`supply`), as is the wait for one that is cut off, since no peer has a part in them.

## A status that does not change

The old messages were sent every second or every slot: the time on each channel whose copies differ, each slot of subtitles, and each outside encoder's pending range.

| Fact | How it stays the same |
|---|---|
| The source's time | It is stated as a shift from the sender's uptime, which every heartbeat has. It is smoothed, and stated again after a drift of 15 ms or a jump. |
| Subtitles, and tracks that may bring cues | "Steady" stands for each slot in its turn. The receiver counts on to when it last heard the sender. |
| That all is well | It is stated once and acknowledged. Before, silence meant it, and [a store that came back from a pause passed for punctual](bugs/returning-store-passes-for-punctual.md). |

`TestASteadyChannelSendsNoStatus` counts no message in a minute, with differing copies, subtitles, 20 ms of jitter, outside encoders, or a site with no input.
An input that jitters by much more than 60 ms has its time stated about once a second, as before.

Running time would have needed no new field in the heartbeat. But it stands still in overload, so every channel would have restated its time just then.

## Beside a store of `01d3ce3`

The status took the ejection's kind, and begins with its two fields. An old store reads those, never acknowledges, and so gets the repeats that it needs. Its own ejections read as a status with no serial, which lapses.
All else about it is unknown: its encoder does not count as punctual, and it may be bringing subtitles and cues. So new stores only wait longer.

Old stores hear nothing of a new one's subtitles, cues, incomplete copies or time. Until they are upgraded, subtitles or a cue that only a slower, upgraded site has can be missed, and a route can cost a ballot.
Speaking the four old messages for those minutes would have kept all the code that this deletes.

Three drills ran on real processes, with one or two stores of `01d3ce3` among nodes of this build, and had no bad slot. They had no subtitles or cues.

## Comparison

The simulator ran with the new rule deciding, and the old one judging the same state at every step, before the messages were changed.

| In 18,000 seeds, the old rule would have given a slot up 51,004 times. The new rule did so | Times |
|---|---|
| At the same step | 33,702 |
| Up to 0.8 s later | 3,691 |
| Up to 2.5 s later | 1,662 |
| Later still | 301 |
| Never, since the slot was decided first | The rest, about 11,600 |
| Earlier | 4 |

Those four were by under a second, where a time lay on the edge between two cases and the old rule had remembered the kinder one. In 13 more steps the old rule took back having given up and the new one did not;
it now does while there is no room, which covers at least four of them. None of these seeds had an avoidable gap. One was late, on a ballot for media.

With the status in place of the five messages, 19,000 seeds broke no promise. The old build had one late seed in 18,000.

The first form gave up earlier than the old rule in 37 cases of 10,000 seeds. In most, the partner had just gone or restarted, and the slot was taken for one from before a pause. That was fixed.

After the switch, 58,200 fresh seeds ran on four successive builds: 36,000 plain, 8,700 with parts and 13,500 with subtitles. None lost media or had an avoidable gap. Five were late, beside those that `recover` held,
and so was one more in a batch that was cut short. That is about one in 10,000, against four in 100,000 on `6be89d1`, so the longer waits may have made lateness a little likelier.
Of four that were traced, two were overloaded stores and two had a crashing third site and little time left. Seeds 6400002967 and 6400013810 are late on `8d301af`, and their cause was not found.
In 800 seeds of stores that come back with little to spare, four were late both just before the switch and after it. An earlier 250 had one before and five after.

## Cost

A true gap that a slow site in reach has not spoken of is decided 4.75 s after the slot's end and not 4 s, with segments of 2 s. With segments of 1 s nothing changes.
After a pause, one that a silent site in reach may have is decided 3.5 s after the meeting and not 1 s.
