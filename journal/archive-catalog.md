# A catalog of what the archives should have

**State.** It is built and simulated beside the old code. No node runs it. [The switch](#the-switch) is still to be made.

## Problem

A region pieces its retention together from 13 kinds of note, its packagers' memory and the other regions' notes about it. It then guesses whether a missing span was deleted or lost.
That caused 71 of 385 bugs. Five are open, because no note has the fact that they need.

## Decision

The replicated log holds the rules, and the archives only objects.

| Package | Job |
|---|---|
| `control/catalog` | The state machine. For each region and channel it gives what is *wanted* (not to be deleted) and what is *owed* (lost if it is missing) |
| `archive/reconcile` | Three pure functions: what an archive does, what a store frees, and what a viewer is told |
| `archive/worker`, `archive/spans` | Carry out the plan, and do so on a real store |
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

## What differs from the old code

- A hold or longer retention that comes after the mark has passed is copied back where it can be. Until the region has caught up, a missing span there has expired.
- What only a removed region kept answers 503 for a day, and then 410.
- The age of a recording counts from the mark, so deleting is up to a minute later, and stops while the log is down.

## The switch

Do steps 1 and 2 first. They change no behaviour, and let a real cluster log what the catalog would delete.

1. **Log.** Give each packager a `worker.Log`: `Terms` from its share's catalog, and `Sync` as a barrier followed by waiting for that revision. Let callers share a barrier that starts after their call.
   Every 10 s, or every `AdvanceEvery` if that is less, each packager sends `worker.Sum(...)` to the leader, with `Archive` 0 unless the claim was just checked, `Newest` from `Archive.Witness`, and `Used` if `ownership.Inspect` found recordings.
   The leader keeps one `catalog.Tally`, and proposes each command of `Due` as its own entry. A refusal is no fault.
2. **Worker.** In `startChannelWorker`, start a goroutine with a `worker.Worker` on `&spans.Archive{Repairer: d.repairer}`. It calls `Turn` inside `d.turn`, again at once while that returns true, and `Rescan` once a span.
   `Decided` is the recorder's `Extent().End`, so that `record.Recorder` goes on writing the head and `end.txt`. `Stored` is the low watermark until step 7.
   To only look, set `DryRun`, and wrap the archive as `onlooker` in `catalog_test.go` does: the real `Ensure` would copy back what the old code deletes.
3. **Import.** `operator/importer` already calls `upgrade.Import`. Give it each packager's `terms.json` as `Remembered`, which no packager serves yet. It leaves deleting suspended until an admin confirms.
   Open the version gate first, and have old packagers gone: they go by the `expired/` marks, which nothing writes any more.
4. **Delete by the worker.** Clear `DryRun`. Delete `channelWorker.expire`, `expireLate`, `fill`, `follow`, `vouchesFor`, package `expire`, and of `repair` the files `fill`, `follow`, `check`, `void`, `glean`, `held`, `lapses` and `regain`.
   Keep `Scrub`, `Heal` and `session.erase`, which notes when a takedown is done. Drop `Chain`'s holes and `Claim.Filled`: the recorder then simply leaps. `Scrub` and `late.Recorder` take what is wanted from `Duty.Wanted`.
5. **Answer by the catalog.** `Reader.Explain` and `reader.summarise` stop reading marks: where no region has a span, `playback` asks `reconcile.Explain`, and `Expired` is 410. `KeptFrom` and `Held` become `reconcile.Offered`.
   An offered span that has expired is listed only if an archive has all its objects, which is all that is left of `playback.Deleted`. `audit` verifies `Duty.Owed` and whatever else is there, and gets the terms from the API.
   `archive confirm --retention`, `abandon` and `confirm --history` become the commands `Confirm`, `Abandon`, and `Abandon` before the low watermark.
6. **Free by reports.** Add a message with `reconcile.Report`, its sets cut to `Stored` and to a bounded number of ranges, and keep `Archived`'s bookmark for the low watermark. `session.vouch` takes `Status().Report` before it checks the claim and canary.
   A store keeps each region's last report in memory, drops it on `Claimed` as today, and frees a copy only inside `reconcile.Freeable`. A full store needs the same with `once` alone, which `unmet` has but does not export yet.
   Then delete `store/terms.go` and the measures in `store/archives.go`. A channel that has left the plan gets no reports, so refuse its removal until its stores are empty.
7. **Copies below the low watermark.** A store tells packagers its oldest copy, and already gives rows from `ledgerFrom`. The lowest of those is `Stored`. The packager must keep rows from there, apart from its live rows,
   and `supply.fetch` and `spans` must go by `Stored` and not by `LowWatermark`. Do this with step 6: without the ranges a store frees what nobody has read, and without this it never frees.
8. **Status.** Show `Lost`, `MayHaveExpired`, `Missing`, `Duty.Due`, `Suspended` and `ExpiryWaits`. Add a gauge and an alert for the last.
9. **Delete the notes.** These go: `archive/{notices,remembered,blind,neighbours,reach}.go`, most of `retention.go`, `audit/{replaced,room}.go`, `reader/emptied.go`, `origin/stored.go`, and all of `ownership` but the claim,
   `adopt`, the canary, `takedowns` and `removed`. Move what `upgrade` reads there. `recover` takes `Archive.Reached` in place of `reach.json`.
10. **Close the bugs.** The marked tests of notice-lost-with-every-record, early-backup-excuses-loss and added-region-keeps-a-hole-at-its-start pass after step 5, unsure-store-frees-nothing after step 6, and copies-below-two-floors-unread after step 7.
    That is expected, and not yet seen. `scenes_test.go` names the old bugs that each scene stands for.
