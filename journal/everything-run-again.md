# Every reproduction, drill and a sweep of seeds, run again

The known reproductions had not been run together since `c35a30af`, and nothing runs most of the drills. A model that wrote none of the product ran both on `9b6c3242`, with fresh seeds of the simulator.
All three shared twelve cores, and a disk that other tests also used. The seeds took only idle time.

The sweep found [a lost slot](bugs/starved-store-puts-off-the-only-copy.md), which is fixed, and [a cause of lateness](bugs/slot-before-the-window-holds-up-live.md), which is fixed in part. Both are new since `c35a30af`.

## The known reproductions

Of 319, 302 passed at the first try. Five of the rest cannot pass as they are written.

| What it demands | Why it fails | What shows the right behaviour |
|---|---|---|
| Outside encoders that all stall for 10 s leave no gap. | By default, [live now stays on time](../docs/encoders.md#when-encoders-fall-silent). With `wait_for_encoder` added, it passes. | `TestEveryKindOfSilenceGivesTheSameManifests`, `TestEncodersWhoseConnectionsAreClosedLeaveNoGapIfTheChannelWaits` and `TestGapsThatTimeWonAreWholeInClips` |
| Caches may share reloads of half-second parts. | That [let a playlist go back](bugs/cached-reload-of-the-newest-part.md). | `TestNoCacheKeepsAReloadOfPartsPastItsLease` and `TestACacheMayShareAReloadOfAPartThatStaysTheNewestForASecond` |
| An archive that is wiped in mid-span fills again. | It cannot set itself up: it waits for `.partial` to be empty, which now has subfolders. If it looks into those, and stops the packager in any span that is partly written, it passes. | `TestAnArchiveThatIsWipedAtAnyMomentFillsAgainUnderANewID` |
| An archive that is out of inodes deletes, and records again. | It deletes. But its disk has 52 inodes, and those subfolders take up to 32. With 84, it passes. | The tests of [that bug](bugs/full-archive-cannot-delete.md) |
| A lost part rests no other playlist. | [An open bug](bugs/lost-part-stalls-players.md). The rest was 3.6 s. | Its marked tests |

The other twelve were run once more with fewer beside them, and all passed. That shows less than a trace would, since most delete their nodes' logs.

| First result | Evidence that the machine was to blame |
|---|---|
| Seven could not start, or their sender fell behind. | All ran in three minutes in which the cores had no idle time. |
| 400 channels never went live. | The cores had half a core to spare. |
| `status` was not `OK` before a change. | It said that nodes were waiting for processors for a third of the time. |
| After `--can-stop` had agreed, 5 of 120 slots were late beside a lossy link. | Its own meter had a core 99% busy. The second time, the worst lag was 0.83 s. |
| With a site down, 170 of 4,099 rewinds took over 2 s. | It overlapped the one above. The second time, the slowest took 0.41 s. |
| One channel of eleven had a gap, while another's archive was damaged. | None of its own. The cores were about two thirds busy. Seven more runs had no gap. **It is not traced.** |

## The drills

Of 68, 63 passed at the first try. Six more need a larger machine, and were not run: `northwind`, `northwind-parts`, `mix`, `soak`, `friday-night` and `friday-night-small`.

| Drill | First result | Evidence | The same seed again |
|---|---|---|---|
| `hot-channel` | 987 late and 663 unfetchable | It ran in those three minutes. | Passed |
| `group-repair` | 5,029 late and 5,090 unfetchable | The same. Links timed out between nodes that no fault touched. | Passed |
| `no-quorum` | 452 late and 178 unfetchable | Its bad slots were in those minutes, 8 minutes into the run. | Failed, with 231 late and 48 unfetchable, in the stall of the next row. A third run passed. |
| `stuck-channel` | 125 late and 67 unfetchable | The shared disk stalled for 35 s, and the second `no-quorum` was late in the very same slots. | Passed |
| `starved-stores` | 23,237 late and 24 unfetchable | Other tests were started on its cores, which then had under one to spare, and up to 17% of the machine's time was stolen. | Passed, with a worst lag of 0.6 s |

None had an avoidable gap, a lost copy or a wrong answer, and no scenario needed a change. `quick-turns` passed, but a second run beside `starved-stores` showed [its open bug](bugs/slow-start-in-quick-turns.md).

**Not explained.** `group-repair` did not recover for as long as the cores were saturated. Its relays' open files rose from 2,500 to 13,000, and each store logged up to 80 failed handshakes a second.
That was [seen before](seen-and-not-traced.md#seen-in-a-second-reading-of-slow-machines). Nobody has checked whether the handshakes prolong the overload.

## The simulator

There were 30,450 seeds: 12,800 ordinary, 7,500 with parts, 5,800 with subtitles and 4,350 with a tiebreaker. Of those, 27 failed, as did two in a batch that was cut short. None gave a wrong answer or lost a saved copy.

| Seeds | Failure | Cause |
|---|---|---|
| 1 | An avoidable gap | [A starved store put off the only copy](bugs/starved-store-puts-off-the-only-copy.md). With the fix, 4,000 seeds of that scene pass. |
| 16 | Late | [The slot before the window](bugs/slot-before-the-window-holds-up-live.md) waited for the third site. |
| 10 | Late | Various. [Rare seeds](bugs/rare-seeds-late.md) lists them. |
| 2 | A gap in subtitles | In 2250740000670 and 2250750100522, all encoders stall between a slot's pictures and its subtitles, which then [miss their wait](../docs/subtitles.md). Promise 4 allows that, but the scene forbids a gap on any track. The judge was not changed. |

So about one seed in 1,200 is late, and one in 3,000 apart from the lead-in. An earlier sweep had one in 6,500.

With the fix, on `2a7cca80`, 10 of 10,000 more seeds failed. Six were late for the lead-in. The other four fail in the same way on `9b6c3242`. One [aired a worse copy](bugs/first-slot-airs-a-worse-copy.md), which is fixed.
[Rare seeds](bugs/rare-seeds-late.md) has the other three: 250760000694 was late, 1000760003013 had not freed a copy in the judge's time, and 1250760002674 began a needless DASH Period. The last two pass without the lead-in, which may only be other dice.

**Wrong guess.** The first late seeds looked like the known ones in which old slots wait for a sick third site. They were too many for that, and in each the packager had every row of its window.
Each failed seed was then played again with the packagers' need of a lead-in taken out, which is how the 16 were counted.

## Once more, before the release

A model ran all three on `a151e9c6`, on 18 cores, of which real-time work took 13 to 16 for most of the time. Seeds also took the idle time of others.
It found no lost media, and no failure that it could lay to a change since `9b6c3242`, except one upgrade that is now refused on purpose. These are first results. A second run on cores of their own is evidence, and replaces none.

**Reproductions.** Of 319, 310 passed. Five are those above that cannot pass as written.

| First result | Evidence |
|---|---|
| A rolling upgrade from `01d3ce3`, which only sets up a test of `recover`, was refused. | [Only the last release](../CHANGELOG.md#upgrading-from-an-older-release) may now run beside this one. With all nodes stopped together, the case passes. |
| The case with two leaders in one term never went live. | Its own relay has one thread, and looks up each connection's process. In a timed copy that failed alike, 584 such look-ups blocked it for 39.5 of 40.6 s. One of three short runs started, so its real question was hardly asked. |
| With a site down, 7 of 4,200 rewinds took over 2 s, and the slowest 2.56 s. | Not traced. On its own cores, the slowest took 0.32 s. |
| With a `start=` viewer on every playlist of 400 channels, the worst lag was 12 s. | Not traced. It overlapped `group-repair`. On its own cores, the worst was 0.6 s. |

**Drills.** Of 68, 65 passed. The same six were not run.

| Drill | First result | The same seed on cores of its own |
|---|---|---|
| `quick-turns` | 5 unfetchable. The printed ones are answers of 503, as in [its open bug](bugs/slow-start-in-quick-turns.md). | Not run |
| `starved-then-lean` | 356 late | Passed, on five |
| `starved-stores` | 21,306 late, 12 unfetchable and 17 unsaved | **Failed,** on seven, with 3,092 late and nothing else. `9b6c3242` then had 10,284 late there. So [busy stores come back late](bugs/busy-stores-come-back-late.md) in both. |

The report keeps eight of the 17 unsaved slots. Each was listed while all stores were starved. One store said that it had no copy, and the other two did not answer.
The judge gives a silent store the benefit of the doubt only if it was in order after the slot's end, but a starved store still saves and votes. So these are probably false alarms. The copies were deleted before anyone looked, so that is not proved. The judge was not changed.

**The simulator.** There were 29,800 seeds: 12,400 ordinary, 7,750 with parts, 5,600 with subtitles and 4,050 with a tiebreaker. Of those, 25 failed. All but 250813002824, which is in the first row, fail in the same way on `9b6c3242`.

| Seeds | Failure | Cause |
|---|---|---|
| 17 | Late | They pass without [the lead-in](bugs/slot-before-the-window-holds-up-live.md), which for some may only be other dice. |
| 4 | Late | 250813000578, 250814000710, 250815000842 and 1250814001514 play [busy stores that come back](bugs/busy-stores-come-back-late.md). |
| 2 | Late | 1250810000702, and 815002019 with a tiebreaker, are not traced. |
| 1 | A slot is undecided 83 s after the last fault | 500812001154 is not traced. |
| 1 | A gap in subtitles | 3000813003034 has the scene and the track of the two above. |
