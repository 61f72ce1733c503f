# A catalog of what the archives should have

## Problem

A region pieced its retention together from 13 kinds of note, its packagers' memory and the other regions' notes about it. It then guessed whether a missing span was deleted or lost.
That caused 71 of 385 bugs. Five stayed open, because no note had the fact that they needed.

## Decision

The replicated log holds the rules, and the archives only objects.

| Package | Job |
|---|---|
| `control/catalog` | The state machine. For each region and channel it gives what is *wanted* (not to be deleted) and what is *owed* (lost if it is missing) |
| `archive/reconcile` | Three pure functions: what an archive does, what a store frees, and what a viewer is told |
| `archive/worker`, `archive/spans` | Carry out the plan, and do so on a real store |
| `archive/schedule` | Says when an archived channel needs a worker |
| `archive/upgrade` | Reads both released formats into commands |

**One mark for the whole cluster.** The mark is the time that every retention counts back from. When a rule comes to keep more, what was unwanted until then is saved as excused.

| Option | Entries a minute at 10,000 channels, four regions and 400 packagers |
|---|---|
| A mark and a reach for each region and channel | 80,000, by arithmetic |
| Each packager proposes its own | 400 and more, by arithmetic |
| One mark, and the leader tallies unlogged progress | 1.4, of 65 bytes each, in `TestALargeClusterIsSmallAndQuiet` |

A channel has a record only if it has had rules of its own. With 50,000 such channels the state is 4.1 MB of JSON, and a node's share is about a kilobyte and its own channels' records.
Records are never dropped. A change of a region's retention looks at them all.

**A region owes the past only once it has copied it.** An added region, a longer retention and a late hold all want spans that another region is about to delete. Owing them at once
raises a false alarm, and never owing them lets their loss pass for expiry. So `CatchUp` records that the copying is done, on the word of every packager of the region. It takes on only what another region
still owes, so what has expired stays expired. Making the others wait was not chosen: a new region that is down would fill their disks.

**Reports carry the terms.** A store takes every region's retention from the newest report, so it needs neither the log nor a word from a region that is down. A report lists verified ranges, and passes over no hole.

**A worker asks the log before it deletes.** The mark alone is safe. But a packager that starts from an old disk would delete what has been regained since.

## What the simulator found

Each of these was in the first version.

| Fault | Fix |
|---|---|
| After a rename the old name's last report made the archive count for neither name, and the stores never freed again | Reports of regions that have left are dropped |
| A second change under a clock that was behind ended a running notice sooner | A notice that replaces another ends no earlier |
| A renamed region's own notice, nearly over, hid the longer retention of its old name | The inherited retention always gets a whole notice |
| A packager that did not hear the log called expired spans lost | It asks the log first, and otherwise says that they may have expired |
| The leader kept the word of a packager whose region was removed and put back, and gave it another's archive | The tally forgets packagers that leave |
| A region that started in the future said that it had reached there | Reach is bounded by what is decided |
| A region caught up by what was nowhere while another was out of the plan | A region's return makes all catch up again |
| An archive could not be claimed while the region that once had it had gone back to an older one | The archive in use is kept last |

Two more were found by reading while the judge was written: an owner, or a store's old report, counted a span that had been deleted and was then wanted again.

The judge was wrong several times too, each time about what a wrong clock or a span on its way excuses, and was corrected. Then seeds 3,000,001 to 3,100,000 passed, none of which had been played before.
At first four planted bugs went unseen. One did not compile, and the others led to `checkCatchUp` and two scenes. The judge now finds all 33.

On real folders, a test ran a dry worker beside the old code through six changes of retention and holds. The old code deleted nothing that the catalog says is owed,
and left nothing that it would delete but the newest four spans. A worker alone writes the same files as the old recorder, but for `end.txt`.

## The switch

Packagers went over to the catalog in one commit, which deleted the notes. The tests of `internal/archive` were kept, on a real catalog and tally in memory, and each test of a note was rewritten for the same fault.
They found what the simulator could not, since it has whole spans and no bytes:

| Fault | Fix |
|---|---|
| `abandon` excused everything before a time, so a later loss of what lay between the holes passed for expiry | It records the ranges that are missing |
| The scrub found a damaged index, and the next listing made the span whole again by its name | A doubt stands until the span has been checked |
| A hold over nothing but gaps was copied without the init segments that its playlist names | They go with a run of gaps |

Four more were found by reading. A channel's record leaves the share when the channel is archived, so a worker in mid-turn would have deleted its holds; it now gets no terms.
A renamed region's packagers were known by the name in their certificates, so it would never have claimed its archive. Every start would have listed the whole history at once, and is now paced.
And stores would have waited for a turn that was busy copying the past, so the recorder's own writes are reported directly.

**Before the import** a packager has no catalog. Wanting everything would have made a region with a short retention copy a month from the others. So it goes by its archive's old notes and the plan, and deletes nothing.

**`reach.json` stays.** The plan was for `recover` to use the catalog's reach. That is minutes old, and the file a second, so a backup from within those minutes would have passed. The catalog replaces only the other regions' sightings.

**Late copies** get an empty object each, in a folder of their own. Listing them in the catalog would have put media's bookkeeping into the log, and one index for a span would have to be rewritten by two owners at once.

One of the first 25,000 fresh seeds after the switch failed: 6,011,561. The judge excuses a notice that counts from a clock which is behind, but did not look again after a region's removal. It now does.
Seeds 8,000,001 to 8,100,000 then passed, none of which had been played before. With `Regain` in the simulator, and the judge's excuses narrowed to a region and a span, seeds 200,001 to 300,000 passed too.

### Archived channels

| Option | Cost for 100,000 |
|---|---|
| A worker each | 1,700 listings a second in each region, by arithmetic |
| Each packager pages through all the records, and visits its own in turn | Every packager reads every record each round, and a takedown waits for its turn |
| **A member sends each owner its names and catalog records, and then only changes** | In `BenchmarkArchivedChannels`, one run: 30 ms for a whole list, 6 ms if any has changed, and 24 ns if none has |

A packager remembers the times that its archive has of each, so the catalog alone says which has something to delete. It also visits one every 2 s to look for losses, and all once after a start, at up to 16 a second.
With few packagers that is slow: one that has 50,000 takes over a day to come round.

## What differs from the old code

- A hold or longer retention that comes after the mark has passed is copied back where it can be. Until the region has caught up, a missing span there has expired.
- What had expired in every region and comes back, as from a backup under a late hold, is [owed again once it is seen whole](bugs/second-loss-passes-for-expiry.md).
- An archive that lacks its past counts at once for the ranges that it has. A store that alone has the past keeps it, since no report covers it.
- A region that is in the plan owes its retention whether or not it has ever run.
- What only a removed region kept answers 503 for a day, and then 410.
- The age of a recording counts from the mark, so deleting is up to a minute later, and stops while the log is down. So does the upkeep of archived channels, but for what a viewer's read repairs.
