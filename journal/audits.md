# Independent audits

The product's own judge was written beside the product, so it may share its blind spots. Each release is therefore audited by a
model that has read the design and the manual, and none of the source. [audit/README.md](../audit/README.md) has the method
and today's verdict. This page has what earlier runs taught.

## The first release

No answer was wrong in the last runs: nine on one machine, with 3.8 million manifests and a million bodies, and one on nine
machines. Promise 5 was missed, and promise 4 was in doubt.

| Left open | Evidence |
|---|---|
| Stores that restarted in quick turns held a slot for up to 7.0 s, though two ran at every moment | `quick-turns` was late three times in four. One fix was taken out again, since it turned 126 segments into gaps. |
| A slot became a gap though one site's encoder had it, if that site's store restarted | The only store had to be back within 2.82 s of the slot's end. The checker excused any site whose store was down then. |
| On separate machines, publishing took 7.6 to 10.9 s to come back after two or three sites lost power | Four times in four, at 400 channels, on a commit before the last work on catching up |
| On a link of six times the bitrate, `start=` took 7.3 s to come back from a pause of 45 s | `thin-link`. The backlog cannot cross sooner. |
| With one archive wiped and another region down, a listed segment got 503 until that region returned | Once, at 400 channels. It was not lost. |

These were found on the way, and fixed. Each is why its episode exists.

| Promise | Finding | Episode |
|---|---|---|
| 2 | Damage at one site and a lost disk at another, 20 s later, lost listed segments | `rot-then-loss` |
| 2 | 27 s after a store came back empty, a segment was still at one site alone | `supplier-emptied` |
| 2 | A region refused a backlog segment that another had just listed | `thin-link` |
| 2 | `/copies` showed a losing copy after its store had voted for another | Any, with `--differ` |
| 2 | One lost segment stopped its channel's archive for good. `archive salvage` came of it. | `two-disks` |
| 3 | Behind nginx, a blocking reload for a slot already seen could go back | `record` through four caches |
| 4 | DASH left out a slot's video when its audio was a gap, and marked no gap | `one-kind` |
| 4 | After a three-way partition, the first two sites to meet made a gap of a slot that the third had | `islands` |
| 4 | A store that forgot discarded its encoder's copies until it was admitted | `empty-disk` |
| 5 | With one store in a crash loop, slots at a gap took over 6 s | `crash-loop` |
| 5 | After a pause, one undecided old slot kept the live MPD at 503 for 10 s | `two-sites`, `long-pause` |

One rehearsal on separate machines had 623 avoidable gaps, 599 of them in one slot. The source shared the observer's machine, and it
never recurred with the source on its own. Give the source a machine.

## The second release

The checker had to change with the design, and each change is a place where it could have gone soft.

| Change | Stricter or looser | Why |
|---|---|---|
| A site counts as having a slot if its encoder ran on, even with its store down | Stricter | Encoders now keep what no store took. This was the first audit's doubt. |
| An old slot that neither of a pair witnessed may not become a gap | Stricter | The design gives the third site five minutes |
| `start=` manifests may wait with such a slot; live ones may not | Looser | The same rule. Before it was added, `last-copy` held `start=` for 14 s, until the third store returned, and live for 3.5 s. |
| A Period may start where the init segment changes | Looser | Encoders that differ now have init segments that differ. HLS and DASH must name the same one, and a name must have one body. |
| Parts are judged like slots, and a segment must be its parts joined | New | |

| Found | By | Outcome |
|---|---|---|
| Saved parts inside a gap segment changed their `EXT-X-MAP` between two answers, since a gap took a neighbour's | `last-copy` with parts | Fixed: a segment is listed under its first saved part's init segment. `long-gap` now aims at it. |
| With parts, 29 of 250 slots started a Period for no visible reason | Any drop-out at the preferred site | By design: the init segment changed inside the segment before. The check now passes over such channels. |
| Disks of 200 and 500 MiB, which `validate` accepted, refused uploads and made 90 and 36 gaps. The smaller held live for 37 s. | `one-archive` | Open. The working archive did not hurry for the full stores. |
| After a pause of 45 s, live took 6.1 s and `start=` 6.7 s | `long-pause`, with 2,200 threads runnable on 32 cores | With 200 runnable they took 3.7 and 4.1 s, on another seed. Nine machines then missed promise 5 after a shorter pause, at 400 channels. |

One guess was wrong. The third site's copy in memory looked like the easiest way to lose a slot, so `reserve` starves the other
two of a slot's last frames and kills that store within 200 ms of the slot's end. It made no gap.

The upgrade from the first release was run by the changelog's steps under load. The only trace that a viewer could see, besides the
pause and the new init segments, was that the live MPD for one edge had other bytes after the packagers' restart, with the same entries and Periods.

## Short windows and benches

The checker failed the first short window in two ways: it demanded a whole window of HLS, and took an MPD's first slot from its depth. Allowing any
later start would have passed a window that drops entries. One rule replaces both: **no live manifest, earlier or later, lists a slot that a short
window leaves out.** It also forces one start in all regions and formats, kept until the window is whole, so those need no checks of their own.
The window must have three segments, and the list of faults must show a pause. The slots that it skips must wait for an absent site, which is stricter than before.

| Run that failed | Cause |
|---|---|
| `unfed`: 81 of 6,768 listings late, the worst by 3 s | The product. With one site dead, stores waited for a hung encoder, for up to a minute. The check stayed strict, and the wait was changed. Three more `unfed` then had a worst lag of 3.4 s. |
| `all-disks`, in the same run: 45 of 348 segments were not at two sites again | Every disk was emptied before they were archived, which is a stated limit |
| The upgrade: one live MPD had two texts | As before |
| The first run with a pause | The checker, as above |
| The system test, and a run with parts: 783 and 3,978 late, and many 503s | They shared four cores with a third cluster, and the observer stalled for up to 571 ms. No body was wrong. With four cores each, other seeds passed. |

## Ad breaks, and the last audit of the second release

A slot's `CUE` tags became part of its entry, so the check for rewritten entries covers them in every region and form. Date ranges could not: one moves to a
playlist's first slot as the window slides. They are kept with each answer instead, and every answer that has one of a break's slots must list it.
A cue is owed only if the slot before its splice has media and two sites worked meanwhile, since until then it is only in memory. That was 1,259 of about 1,700 cues.
The system test sends none: the checks had too few runs behind them to show that they never fail wrongly.

| Run that failed, on `aa5d53f` | Cause |
|---|---|
| Nine machines, 390 s: 44,029 listings late, 58,067 manifests and 443 segments refused, 38 reads of gaps and markers failed, one segment repaired late | The product. Twice, two sites lost power and one returned after 25 s. `start=` came back after 33 and 35 s, for most channels within the same two seconds. Packagers shed reads at that moment. |
| Nine machines, 85 s: 20,051 late, 29,698 manifests and 7 segments refused, 7 reads of gaps and markers failed | The same fault, run to test a guess that cues had slowed the backlog. The guess was wrong: `start=` took 28 s in the median and 30 at worst. |
| `recover`: 40 listings late, by 0.4 s at most, and 40 segments not at two sites again | All three disks were emptied. The checker counts a store as healthy 2 s after it starts, but these voted only 7.6 s after, once `recover` had run. The segments looked at were at no site, which is a stated limit. The checker was left as it is. |
| The upgrade: one live MPD had two texts | As before |

The audit of `1e0c5e4` had `start=` back in 15.6 and 8.7 s after the same fault, and no segment refused. Since then live slots have been put before the backlog.
That may be the reason, but it was not tested, and live's worst case is no better: 7.5 s against 7.4. Four channels on one machine do not show it; there `start=` took 4.6 s.

The channels of the nine machines began 9 s before their nodes did, so the list of faults has everything down until then. `archive verify` was stopped after 25 s,
with 270 or more of each region's 400 channels read, so it gave no verdict.

## The verdict on `aa5d53f`

On commit `aa5d53f`, with encoders that differ, **no body was wrong, no manifest went back and no gap was avoidable. Promise 5 was missed each time
that two sites lost power and one returned,** and some listed segments got 503 meanwhile. The figures are failures in checks made. Each run counts as first judged.

| Promise | Verdict | One machine | Nine machines |
|---|---|---|---|
| 1. Exact boundaries | Held | 0 in 100,598 entries and 338,522 bodies | 0 in 1,777,568 and 231,728 |
| 2. Listed means saved at two sites | Held | 0 in 22,103 | 0 in 31,839 |
| 2. Two copies again, 15 s after a loss | **Late once** | 40 in 24,968, in the run that emptied two and three disks | **1 in 4,542** |
| 2. One URL, one body | Held | 0 in 114,957 rereads and 87,858 archived entries | 0 in 75,893 rereads |
| 2. What is listed can be fetched | **Missed** | 0 in 147,610 | **450 in 118,459** |
| 3. Only forward | Held | 0 in 244,454 | 0 in 2,608,148 |
| 4. Gaps are explicit | Held in manifests | 0 in 54,785 segments and 8,797 gaps in MPDs | 0 in 1,064,193 and 43,953; but 45 of 14,212 reads of gaps and markers failed |
| 4. No avoidable gap | Held, if disks are large enough | 0 in 4,910 gaps | 0 in 17,629 |
| 5. Three segments behind at most | **Missed** | 40 in 172,242, while `recover` ran | **64,080 in 2,548,800,** 2,143 of them live |
| 5. A packager answers | **Missed** | 0 in 308,203 | **87,765 in 2,648,076,** 126 of them live |
| 5. Filled in after a pause | Held | 0 in 31,986 | 0 in 575,358 |
| Ad breaks: alike everywhere, unchanging, none invented | Held | 0 in 389,333, on 706 breaks | 0 in 295,725, on 933 |
| Ad breaks: listed through a site's loss | Held | 0 in 259,014, on 553 that were owed | 0 in 217,489, on 706 |
| The upgrade from the first release | Held, but for one MPD's text | 0 in 11,182 rereads and 7,272 archived entries | Not run |

- **One machine:** sixteen runs of 3 to 8 channels, two at a time on 8 cores, with 50 episodes. Fourteen passed every check. Two scripts passed too. With a site
  down, one ended a channel, changed a ladder and added a channel. The other compared subtitles and I-frames across regions, and took a range down:
  every region answered 410, no archive kept its pictures, and the slots beside it were unchanged.
- **Nine machines** of 4 or 8 cores: 400 channels at a hundredth of real size, 12 of them with parts, in two groups. A record of 390 s had nine
  power losses, three partitions and a site's disks emptied. One of 85 s repeated the loss of two sites, with no cues. The regions' machines were 60 to 70% busy.
- One later change, to how nodes take a new cluster file, was not audited.

### Open findings

| Finding | Evidence |
|---|---|
| **After two sites lose power, `start=` manifests wait longer than the pause lasted.** | One site returned after 25 s, three times. `start=` got 503 for about 33, 35 and 30 s. An earlier commit took 9 to 16 s. The third time had no cues, so they are not the cause, which is not known. |
| **Live is late then too.** | It came back in 3.3 s in the median, and 7.5 s at worst. Some later slots took up to 9.6 s. Once, a region could not confirm that it was current, 12 s after the site's return. |
| Packagers refuse listed segments while they catch up. | 450 reads failed. The 13 that were looked at, and 23 of the 45 on gaps and markers, were all 503s within 36 s of such a return, most of them "too many requests". |
| A lost disk's segments are not all at two sites again within 15 s. The figure is the audit's. | One was at a single site, 16 s after the store returned. |
| A disk can be too small for what cannot be freed until it is archived, for up to 105 s. `validate` now counts that time; the run was not repeated. | On an earlier build, with a `retention` of 40 s and 4 MB a second: at 500 MiB a store refused uploads, and 36 segments that only its encoder had became gaps. |
| In the upgrade, one live MPD had two texts. | An earlier audit saw the same at the packagers' restart. No entry changed. |

### Not covered

Real bitrates, real feeds, cues by ingest, returns and cancels of cues, holds, `low-latency.mpd`, master playlists, slates, players, caches, S3, slow disks and
wrong clocks. Nor were an encoder's rejoining within a segment, or the wait of five minutes running out. The checker does not read subtitles or I-frames,
and cannot see needless Periods on channels with parts. After a move, a site counts as down if the channel's old store is. Adding a store was not run.
After two and three lost disks `recover` rewrote nothing, and what was not yet archived was lost, as the manual says.

## The records of `bdb2e95` and `50191f7`

These were of `bdb2e95` (16 runs, over a million requests, about 410 faults) and `50191f7` (6 runs, 221,685 requests, 182 faults), on one busy machine.
Models that wrote none of the product made them, with a second recorder that is not in this repository.
The figures are failures in checks made.

| Promise | Verdict | `bdb2e95` | `50191f7` |
|---|---|---|---|
| 1. Exact boundaries | Held | 0 in 2,480,606 entries | 0 in 412,560 |
| 2. Listed means saved at two sites | Held | 0 in 44,310 | 0 in 4,437 |
| 2. One URL, one body | Held | 0 in 465,846 | 0 in 85,966 |
| 2. An old listed segment can be fetched | **Missed** | 30 in 213,309, most of them "too many requests" | 7 in 30,556 |
| 3. Only forward | Held | 0 in 392,819 | 0 in 80,042 |
| 4. No gap if a site in reach had a copy in time | Held | 0 in 31,359 | 0 in 2,482 |
| 4. No gap if any site had one in time | **Missed** | 228 in 14,741, whose only copy was at a site that was cut off or down | 12, alike |
| 5. Three segments at most, with two steady sites | **Missed on full processors** | 0 in 76,955 | 320 in 19,061; see below |
| 5. The same while stores restart in quick turns | **Missed** | 9 in 7,271 | 18 in 1,015, on the starved channel below |
| The upgrade from the first release | Held | Every body read back unchanged | The same, in 5 runs |

Of the 320, 173 were the 410 of an ended channel that had expired, which that checker did not expect. 145 were of one channel whose ffmpeg was starved; that run passed when it had its cores to itself. Two are unexplained.

The runs had encoders that differ, ffmpeg, parts, the shipped nginx file and TLS viewers. Two had 400 small channels. The faults were kills, pauses, cuts, slow links,
power cuts, and disks that were emptied, rolled back, slow, full, failing or rotten. Four of that recorder's checks were never seen to fail. In one run of 400 channels, 173 slots
of single tracks became gaps after all stores were killed while one site alone had input; three tries did not repeat it.

**Not covered:** real bitrates, separate machines, S3, MPEG-TS feeds, jumps of the source, and players.

## The records of `8ce0a54` and `d7f2bbe`

These are of `8ce0a54` (21 runs, 413 faults) and `d7f2bbe` (30 runs, 417 faults), on one busy machine, with encoders that differ.
Models that wrote none of the product made them, with a second recorder that is not in this repository. The repository's checker [last ran in full](#the-verdict-on-aa5d53f) on `aa5d53f`.
On `8ce0a54`, with parts and cues on overloaded cores, it failed only its check of lateness. The figures are failures in checks made.

| Promise | Verdict | `8ce0a54` | `d7f2bbe` |
|---|---|---|---|
| 1. Exact boundaries | Held | 0 in 1,210,638 entries | 0 in 1,171,274 |
| 2. Listed means saved at two sites, with one body | Held | 0 in 33,566, and 0 in 267,003 bodies | 5 in 196,735, all "too many requests" while the machine stalled |
| 2. Recordings stay available | Held since a fix | 875 in 290,083, of ended channels with parts | Counted above |
| 3. Only forward | Held | 0 in 3,367,686 | 0 in 2,052,976 |
| 4. No gap if a site had a copy | **Missed** | 71 in 13,784, resent after an outage | 220 in 93,694. Those that were sampled had their only copy at a dead or paused store or encoder, where time wins |
| 5. Three segments at most | **Missed** | 0 in 23,346 | 672 in 36,617, of which 661 were [a hung encoder's](bugs/hung-encoder-stalls-a-window.md) |

On `d7f2bbe`, encoders that were all cut off from their stores for over a minute also lost media, which that checker does not flag. That has been fixed since.
Tests that aim at one part found more, some of them wrong answers and lost media. Those that are still open are the [known issues](../docs/known-issues.md).

The first set had parts, subtitles, jumps of the source, S3, real bitrates on a few channels and up to 150 small ones. The faults were kills, pauses, cuts,
power cuts, and disks that were emptied, rolled back, frozen, full, failing or rotten. Four of that recorder's checks were never seen to fail, and it gained excuses as it went, for cases that the manual allows.
[Earlier records](#the-records-of-bdb2e95-and-50191f7) had 400 channels, ffmpeg, nginx and TLS viewers.

## The records of 794e05a to 193a0df

These are of `794e05a` (30 runs, 395 faults), and of `e504e7b` and `193a0df` together (13 runs, 371 faults), on one busy machine, with encoders that differ.
Models that wrote none of the product made them, with a second recorder that is not in this repository.
The figures are failures in checks made.

| Promise | Verdict | `794e05a` | `e504e7b`, `193a0df` |
|---|---|---|---|
| 1. Exact boundaries | Held | 0 in 2,095,390 entries | 0 in 1,974,585 |
| 2. Listed means saved at two sites, with one body | Held | 0 in 47,132, and 0 in 441,010 bodies | 0 in 54,241, and 0 in 315,847 bodies |
| 3. Only forward | Held | 0 in 268,166 manifests | 0 in 285,446 |
| 4. No wrong length | Held | 0 in 419,953 segments | 0 in 304,013 |
| 4. No gap if a site in reach had a copy | **Missed** in other tests | Three finds, with cut-off encoders and full disks | 0 in 25,288 gaps. About 1,100 had a copy only out of reach, or in a stretch that the source had skipped. |
| 5. Three segments at most | **Missed** in other tests | 0 in 61,179 | 0 in 57,900 |
| 5. Back within 5 s | **Missed** | 6 in 27,686, at 400 channels | 1 in 26,824, at 400 channels |

Both sets had 400 small channels, ffmpeg, disk faults, nginx and TLS viewers. In each, one of the recorder's checks was never seen to fail. It excuses the time around faults, by the manual's definitions.

## The API, mending, feeds, encryption, outputs, disks and upload streams

A model that had written none of the product extended the checker to these, from the manual. It read the product's source only afterwards, to trace and fix what the checks had found.

| Choice | Why |
|---|---|
| Every change through the API sets a value of its own | The history then names one order, which is held against what callers were told. No search for a linearization is needed. |
| Head ends draw each picture's number as stripes | Decoding a published segment shows a seam, a black copy or the wrong input, whichever site made it. |
| A power cut shuts down an ext4 image without flushing it | Killing a process loses no unsynced write. |
| Lies are put into the run's own records | A check can pass its unit test and still be excused all through a real run. |

It found [an API's wrong refusal](bugs/queued-call-hides-no-quorum.md), [an avoidable gap after mending](bugs/encoder-starts-without-mended-channels.md) and [regions that were let back in one at a time](bugs/busy-store-starves-new-packagers.md).

**The first runs had up to three clusters on four cores, which were over 90% busy.** Eight of those nine had late slots, by up to 20 s, and four had avoidable gaps.
One of the four was the bug above. We put the other three down to the load, which in one made the audit's own head end lag, but did not trace them. None had a wrong byte, lost a saved segment or a confirmed change, or sent a viewer back.
The verdict in the audit's README is of later runs, with two lighter clusters at a time.

Three excuses were added after runs, each for something that the manual states: a member that is cut off from its leader, an ended channel that loses disks at two sites, and a copy that a failing disk cannot read.
Two runs of `disks` stopped for faults of the audit itself: it mounted a dead file system again, and it cut the power on a backup that it had not synced.

## The verdict before the last fixes

Each of the eight suites ran to its end once, on `61c73abb` or `13cf8a58`, with 606 faults in all. They ran two at a time on four cores, with five small channels at most.

| Promise | Verdict | Findings, in checks made |
|---|---|---|
| 1. Exact boundaries | Held | 0 in 50,904 entries |
| 2. Listed means saved | Held | 0 in 9,326 segments, and 0 in 46,119 bodies |
| 3. Only forward | Held | 0 in 155,642 |
| 4. No avoidable gap | Held as worded, but **its check failed** | 3 in 3,490 gaps, all of one part whose only copy was cut off for 6 s. The other two sites had been in touch for 0.9 s, and the check wants 1 s. |
| 5. Three segments at most | **Broken** | No slot was late in 114,816. But 6 of 154,972 manifests, and 2 on outputs, got 503 as [stores restarted in quick turns](bugs/slow-start-in-quick-turns.md). |
| The others below | Held | None but those 2 |

## A `start=` playlist that waited 66 s

The suite `copies` failed on `c35a30af` with seed 1672079110, and not only on saturated cores. Its episode `long-pause` alone repeats it, with a wait of 67.8 s.
Two sites are down for 45 s, the third loses frames of one slot meanwhile, and one of the two stays away for 22 s more. `start=` came back within a second of that site.

The stores did what [the promises](../docs/promises.md#when-time-and-media-pull-apart) say: an old slot waits for the only site that may have it. Until `a6390a55` a drop-out that one site had seen was an exception, and that lost media.
The audit still modelled the exception, so it demanded the gap that had been fixed as a bug.

Its model now counts a site that lost the slot's frames like one that was down. That is looser, since `start=` may wait with such a slot. It is stricter too, since a gap there is now avoidable if the absent site has every frame.
Putting the exception back was the only other way to pass, and `TestAnOldSlotWaitsForTheOnlySiteThatHasIt` shows what that loses.

## Pushes, split outputs, a tiebreaker and shared hosts, together

A model that had written none of the product added the suite `together`, from the manual. It read the source only to trace findings, and made the three fixes below, so those have had no second reader.

| Choice | Why |
|---|---|
| The venue's camera numbers its pictures by the clock, whether or not it is connected | A decoded picture then says when it was taken, so a loss, a repeat and a shift all show, across any number of connections. |
| A split output's pieces are decrypted and held against live's, sample by sample | One comparison shows a wrong cut, a wrong key and a blackout's leak. |
| Each finding has the load on the audit's own cores | The count of runnable threads was the whole machine's, and said nothing about a run that had eight cores of 32. |

| Found | By | Outcome |
|---|---|---|
| A live MPD listed cuts that answered 404 | `wrong-piece` | [Fixed](bugs/listed-cut-answers-404.md) |
| A match was booked on a dead store, and one more fault stranded it | `wrong-end` | [Fixed](bugs/away-site-books-its-dead-store.md) |
| The first encoder to restart was the last to run | `avoidable-gap` | [Fixed](bugs/first-encoder-back-waits-longest.md), but the audit still expects an encoder to run as soon as it is started. |
| An MPD cut up to a part late | `uncut-break` | [Open](bugs/splice-in-another-encoders-part.md) |
| A match that never aired was reported as lost | `wrong-end` | [Open](bugs/late-booking-archived-empty.md) |
| A push lost the segment after a blackout, on every output | `avoidable-gap` | It is [the stated cost](bugs/moved-push-outlasts-a-blackout.md) of keeping moved pictures off air, and now an excuse. |
| Beside a tiebreaker, a drop-out at one site was a gap while the channel changed encoder at the other | `avoidable-gap` | The manual now says so. It is no excuse, and may be found again. |
| After a pause, a split playlist's short window opened with another `CUE` tag than recordings give that entry | `split-rewritten` | The splice was in the slot before, which live could not yet read. The manual now says so, and it is no excuse either. |
| `start=` waited 11 s for an absent tiebreaker, for slots that it never had | `late` | Stores wait for any absent site. A check that exempted the tiebreaker was stricter than the manual, and was taken out. |
| A dead control member was not replaced in four minutes of faults | `api-refused` | A leader that restarts counts the minute anew, so `lose-store` now rests for 105 s, not 70. It was replaced in the runs that followed. |

**The audit's own mistakes.** It took silence for clear media, though `cbcs` leaves a sample under 16 bytes as it is. It took added parameter sets for another picture, and compared the edges of HLS and DASH on a split output.
It counted a 503 that answered its own hang-up, and dated a push's blackouts and delay by the clock.

**Three excuses rest on sentences that this audit added to the manual,** after it had read that the code means to behave so. A blacked-out segment is not cut, a cut may be a picture early, and a split recording's outer entries differ from live's.

### The runs

| Commit, seed | Suites | Cores busy | Findings |
|---|---|---|---|
| `9b6c3242`, 2598262704 | `mending`, `uploads`, `links`, `disks` | 40 to 98% | None |
| | `crashes` | 76 to 92% at the first two, and about 40% at the third | 12 listings up to 65 ms late, as a site died while the source was silent. 56 up to 0.5 s late and four 503s, after a restart of everything. Three 503s in [quick turns](bugs/slow-start-in-quick-turns.md). |
| | `copies`, `feeds` | About 90% | The audit's hang-up; nine 503s |
| | `together` | 45 to 98% | Most of those above |
| `9b6c3242`, 7 | The first two faults of `crashes`, four and five times | 60 to 85% | None. The worst lags were 5.2 and 5.0 s, so neither has been traced beyond the load. |
| About `08fc8746` | `together` | 40 to 97% | The 404s, the late cut, and both gaps above |
| `9f61a9bf`, 4126235351 | `copies`, `uploads` | About 50% | None |
| | `crashes`, `disks`, `moves`, `mending`, `feeds`, `together` | 95 to 100% for minutes, since other work shared them | Thousands of late slots and 503s, avoidable gaps, needless Periods, and seams where a starved head end's drift was corrected. In `together`, 401 slots were not filled in when the record ended, which was not traced. No body was wrong or unsaved, nothing went back and no blackout leaked. |
| `5098ec1f`, 3860751138 | All but `uploads` | 25 to 99% | Four listings of one gap were up to 38 ms late, on cores that were 99% busy. Three entries opened a split playlist's short window with another `CUE` tag, in 15 answers. It was judged after the excuse for a split recording had been widened from its first entry to its second, which took away 3 of 18 findings. |
| `a151e9c6`, 3706106045 | All nine | Medians of 48 to 85%, some of it other work at the lowest priority | Four, which are in [the verdict](../audit/README.md#verdict): 503s in `crashes`, a late Period and a short window's tag in `together`, and two refused changes in `links`. No check or excuse was changed for this run. |

**The first `links` of that run was spoilt by the audit.** As `mending` stopped, it sent SIGKILL to the ids of nodes that it had lost minutes before, and the machine had given ids out again since.
A store of `links` died with no word in its log, within the 0.2 s that this stop took. The ids were not recorded, so the timing is the only evidence. `Stop` now passes over lost nodes.
The suite ended without reading the history, so its record fails nine checks. They are of the API, lateness, 503s, and gaps for which the dead store's site is named. None is of promises 1 to 3. `links` was run again, with the same programs and seed, and its lies were told apart from the other eight's.

**The two refused changes are not traced.** In `starved`, one store is paused for 265 ms in every 280. Changes at every member then took 1.5 to 4.5 s, on cores that were about 75% busy.
Our guess is that this store led the control log, and kept the lead because each pause is shorter than an election. The logs do not say who led.

### A second reading of three excuses

A model that had written neither the product nor the audit read the code behind each, and compared what the excuse passes over in the records of `together` on `5098ec1f` and `a151e9c6`.

| Excuse | What it passed over | Judgement |
|---|---|---|
| A blacked-out segment is not cut | 262 of 472 splices. Of the 256 whose entries were seen, 218 had their tag before the next segment, 37 were cut after all, and one was the short window's missing `CUE-IN`. | A true bound, since the slate is served whole. But it exempts over half the splices, and their tags too, which are up to a segment late. The manual now says where the tag falls. |
| A cut may be a picture early | Nothing that the nearest picture does not explain. In HLS, pictures were cut from 0.35 of one early to 0.53 late. | It hides no fault. It too was widened after a run, from half a picture. The manual's "within a picture" was untrue: `keyframeFor` takes the one before the nearest, which can be one and a half early. That is corrected. |
| A recording's outer entries differ from live's | 229 first entries and 8 second ones, all since the splice was before the recording. 82 last entries stopped at their slot's end. Three outer entries had the short window's other tag, and 4 last ones had a false `CUE-IN`. | The widening to the second entry is a true bound, which `LookBack` sets. **The last entry's excuse [hid a fault](bugs/joined-slot-has-the-next-ones-tag.md),** because it drops the whole comparison where only the end may differ. It is still that wide. |

### One fault injector

The audit and `lockstep drill` still have one each. Four things stand in the way.

- The audit may import nothing of the product, and a test enforces that. So it would have to run `lockstep drill`, and take the list of faults from the product. Its excuses rest on that list.
- The drill would need the audit's faults: ext4 images that lose power, head ends and a venue that number their pictures, and relays on upload streams.
- Many episodes choose their victim as they run, such as the busiest store or the present gateway, and a drill's scenario is fixed beforehand.
- The other way, the drill importing `audit/havoc`, would put the audit in the product's binary.

What they truly share is killing, pausing, emptying and corrupting a process, which is about 150 lines of the audit's.
