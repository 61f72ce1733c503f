# Nodes count time themselves, and follow a step of the clocks only on evidence

## The problem

A model-run test stepped the clocks of a real cluster's processes. Two stores that were an hour ahead for 3 s decided all 900 slots of a booked match as gaps, and ended it.
With the stores and packagers 30 days ahead for 30 s and nothing on air, a recording that was a minute old and to be kept for a week was deleted.

Both had one cause. With no input, a store's time was its host's clock, and the deletion mark went by "two packagers' clocks and the leader's". Those are not independent: hosts share a time server.
The same reading also dated notices, the archiving of ended channels, stores' retention, the encoders' spool, and which booking gets a shared input.

## Options

- **Limit the rate in the two places that failed.** It leaves the other readers, and each needs its own answer to a restart. Not built.
- **Tolerate a step up to `max_source_skew`.** A step of 90 s still ends a short match. Not built.
- **Take a source's timestamps as evidence for a step.** The simulated source and outside encoders read the same time server, and a feed is anchored by the hosts' clocks. So it is evidence only after a boot, when nothing better exists.
- **One time for each node, below every reader.** Chosen. `timeline.Now` returns it, so the cores did not change, but for one line.

## The design

`timeline.Steady` counts on by the monotonic clock. A difference from the host's clock of up to 10 s is made up at 1%, which covers leap seconds and ordinary corrections. A larger one is not followed.

| What happens | What the node does |
|---|---|
| Its clock steps, and a control member's counted time agrees with the new reading | Follows at once. The step was a correction. |
| Its clock steps, and no member's time agrees | Goes on counting, and says so in `status`. `lockstep control confirm-time` has it follow. |
| It restarts on the same boot | Goes on from the time in its folder, by `CLOCK_BOOTTIME`. Nothing is unknown. |
| It is new | Takes a member's agreed time. The members of a new cluster agree with each other. |
| Its host has booted | Takes a member's agreed time. If all have booted, only the saved time and its own uptime are *proven*. Input is placed by the host's clock, but gaps for want of input and ends go by the proven time, until a decided slot or an admin bears the clock out. Deletions [wait for the admin](bugs/boot-with-wrong-clocks-deletes-recordings.md). |

While a host's clock is behind the counted time, the proven time is the host's. A cluster that began ahead and was then corrected therefore gives nothing more up early.

## What is left

Two runs look alike to every node: all control members' hosts were off for an hour; and they booted at once, with clocks an hour ahead. If a source then sends, with timestamps by the same clock or with none of the day's, the first run must air it at the hosts' time.
So the second does too, and skips that hour, though it deletes nothing early. That is a limit in docs/promises.md. A new cluster likewise has only its hosts' clocks.

A virtual machine that is frozen with all its clocks looks like a step. One host follows the others, but a whole cluster in one such machine, as on a laptop, needs `confirm-time`.

## Numbers

| | Before | After |
|---|---|---|
| Real processes: two stores an hour ahead for 15 s, 14 s into the match | Ended, with only gaps | 6 segments of media, no gap |
| Real processes: the stores and packagers 30 days ahead for 30 s, 130 s later | 410, and 8 of 18 files lost | 200, and 21 of 21 files |
| Real processes: every node restarted 1 h ahead, 90 s ahead or 1 h behind | Not run | No bad slot of 8 meanwhile, and the match airs |
| Simulator: 4 steps, on 2 or all hosts, running, restarted or booted | The one story tried loses the match | 24 of 24 keep it |

A wrong guess: the first simulated story passed without the fix, since its source told the match's time before the start. The source is now silent during the step, and `TestCoresThatGoByTheirHostsClocksLoseTheMatch` holds that the story has teeth.

## Cost

About 400 more lines, and no rule deleted: the fact that was missing, how much time has passed, had no place before. There is no new wait on the media path. An encoder asks the members once before it starts, for at most 1 s, unless its time is agreed already.
A node writes 100 bytes a minute, and calls the members only while its time is in doubt.

## A second reading

A model that had not written this ran it on real processes, each with a clock of its own. With right clocks, channels were back on air within 7 s of a three-day power cut, with no operator, also on the data of `c35a30af`.
A booked feed aired after a boot or a restart an hour ahead, and a feed on air went on through a step. It found four faults.

| Fault | Before | Fix |
|---|---|---|
| A host with no battery boots at the time at which it stopped. That agreed with its saved time, so it counted as agreed, and the other members took it. | One such member kept every channel off air, also after its clock was set. | The rule is deleted. |
| Any decided slot within `max_source_skew` bore a booted host's clock out, also a gap or one from before the boot. | A boot 90 s ahead, with no input, ended a booked match. | Packagers report the newest slot that has media, and it must be later than the last process can have run. |
| Encoders saved no time, and a node without one ignored members that had booted. | After a boot, encoders did not follow their clocks' correction, so no input could bear it out. By the code, a clock that was ahead also expired their spools. | Encoders save their time, and a node with none takes booted members' lower bound. |
| A store's handovers expired by its host's clock. | Found by reading. | They go by the proven time. |

The two limits hold. A cluster that was off for an hour, and one that boots at once with all clocks and its source an hour ahead, give each node the same files, clocks and input. The first must air without an operator.
A new cluster has no earlier time at all. `TestAWrongTimeThatNothingContradictsCostsNoMoreThanItsError` holds what the nodes' times then do.
The same applies to a smaller error: members that all boot 30 s off, and air before their clocks are set, stay 30 s off until `confirm-time`.
