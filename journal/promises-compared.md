# What was loosened, and what has been restored

## Problem

Promises and tests were eased one commit at a time, each for a reason that looked good then. A model that wrote none of them compared
the promises, the judges and the changed fault tests with `01d3ce3`, and went through what had been loosened between `87e0ef2` and that release.

"Read" means that the verdict rests on reading the code and its history. Where a row gives seeds, the excuse was taken out and the simulator was run.
It read the manual's pages on inputs, viewers, recordings, scaling, operations and recovery against a list of the earlier promises. It did not compare those on configuration, monitoring, access or performance.

## Findings

| When | What changed | Now | Why |
|---|---|---|---|
| Before `01d3ce3` | Stores over half busy may be late when a site is lost | Restored | Tests demand promise 5 at 50% and 80%. Limit 6 has lost the clause. |
| | Full stores may leave a segment in one archive | Restored before `01d3ce3` | Limit 4 keeps every saved segment in two places. |
| | Lateness during a recovery's hold passed in every seed | Restored, with a bound | Promise 5 is demanded from `window` + 5 segments after the loss, and the rest of the run is judged. |
| | 30 failing seeds were marked, one an avoidable gap | Mostly restored | That one has no mark. Of the late seeds, 23 more have lost theirs, and ten keep one. Two with parts do too, though they pass. |
| | Promise 5 lost "back within 5 s", and the window may start short | Not restored | Differing copies must cross a link before they are listed, so no time holds for every link. A whole first window would take longer. Busy stores are [an open bug](bugs/busy-stores-come-back-late.md): 18 s at 70%. |
| | Publishing pauses if no encoder is on time. `start=` and archives may wait for `wait_for_site` or `keep`, and not 10 s | Cannot be | An encoder or site that is cut off looks dead, and has the media. The shorter waits made gaps of it, and a gap is final. |
| | Promise 4 leaves out subtitles, and copies that are too slow | Cannot be | A copy that is not at two sites within three segments breaks promise 2 if listed, and promise 5 if awaited. Subtitles are a choice: pictures do not wait for them. |
| | Takedowns end promises 2 and 3 | Cannot be | Erasing is their purpose. |
| | Two sites whose encoders are ahead may force gaps | Cannot be | They look like two sites that are right beside a slow third, for which promise 5 demands the gap. |
| | Archives with a short retention do not relieve full disks | Cannot be | A store that counted one would leave the segment in one place when that archive deletes it. |
| | After `recover`, live waits a window, plus `max_source_skew` | Cannot be | See the proofs of [the window](bugs/hold-keeps-live-off-a-window.md) and [the skew](bugs/guessed-hold-stalls-live.md). |
| | The simulator adds 1.5 segments to a comeback if encoders make no progress reports | Not restored | Without that, 1 of 6,372 seeds is late (23000001404), and it passes with it. Such an encoder may be about to resend any slot, so its store waits a deadline. |
| | The judge gives a returning store 1.5 s, and excuses a passed-over encoder. The audit accepts short windows | Kept (read) | Each follows the promises' text: a store that has not been heard is not in reach. |
| | The drills `quick-turns` and `two-down-one-back` pass when live is only late | Not restored, but bounded | They fail on a busy machine, and [both](bugs/slow-start-in-quick-turns.md) [bugs](bugs/busy-stores-come-back-late.md) are open. |
| | Shaka may skip more than a gap | Not restored, and not tried | [Both](bugs/shaka-skips-past-a-gap.md) [entries](bugs/shaka-skips-after-a-late-gap.md) say what is the player's own. |
| | Tests retry, or skip their opening slots | Kept (read) | The test of full stores retries a search that a lost copy still fails. The browser tests skip slots from before their cluster ran. The test of passing a copy on took one copy of several. It demands its one copy again, with slots of 30 s. |
| Both releases | A drained site's pictures are chosen "only if no other site has any" | **Weaker** | `01d3ce3` broke this. A copy that comes after 5 s looks like one that never comes, so the wait has a bound, of one segment. A drained site also beats a black input, or a site that is ejected as slow. The manual now states the bound and the condition. |
| Since `01d3ce3` | A reload that names a part may be cached for a second | **Weaker**, by choice | Only a player that asks again for a part which it has seen can go back. Without it, every viewer's reload reaches a packager. It has [since been undone](bugs/cached-reload-of-the-newest-part.md). |
| | Tracks from different inputs or anchors are not mixed (limit 14). The simulator excuses such gaps | **Weaker** in one case | Voters now correct drift, and a site that missed that can no longer fill a single track. See [provenance](provenance.md#what-is-left). |
| | Changes, takedowns and deletions go through the control log (limits 9, 12 and 13) | Different | They need its members, where they needed the channel's stores. With several groups, two lost members now stop changes to every channel. |
| | The manual no longer said what holds for ad breaks through faults, or how soon a feed's encoder rejoins | Restored | The sentences were lost when the manual was shortened. |
| | A change of picture size costs a segment in any open GOP | **Weaker** as written | `01d3ce3` named only MPEG-2, with any GOP. Whether it kept such a segment of H.264 or HEVC was not tried. |
| | Limit 11, and the lone jump in limit 5 | No weaker | They were known bugs of `01d3ce3`. Limit 11's media is now kept. |
| | A disk should hold six spans (limit 4) | New condition | See [the reserve](room-to-finish-a-span.md). |
| | The simulator excuses a channel that has no first key, and the ladder after a recovery has lost a plan | New cases | The first was missing from the promises, and is now limit 15. The second follows limit 13. |
| | The judge excused a gap in the three segments after any blackout | Tightened | It does so only if blackouts changed during the watch, or at its very start. `audit/verdict` had gained no excuse. |
| | The simulator's processor has lanes, so votes pass uploads | Was looser; tightened | The old test of half-busy stores runs again with one queue. The tests at 80% and 672 seeds passed with one too. The new test of priorities did not. |
| | A stream's last piece takes no round trip | Sound | A real store takes over the open download. The same 672 seeds passed with the round trip put back. |
| | A frame's wait is measured by the encoder's clock | As strict (read) | It differs only while that clock runs fast or slow, and a real host has no other. |
| | `expectLate` let a marked seed fail by any of three checks | Was looser; tightened | Each mark names one check again. |
| | The counts in `bundle_test.go` | As strict (read) | Two cases allow a second run, but only two single reads where they allowed one for each segment. |
| | `TestAStarvedStoreAsksFirstForWhatAShortWindowNeeds` | As strict (read) | It still demands exact ranges, and puts off the same slots. |
| | `TestBallotsHoldInAStorm` lets two anchors place one slot | Looser than at first; kept | A site that is cut off cannot know of the later anchor, and must go on encoding. An overlap still fails outside the storm, under one anchor, or if the later does not rank first. |
| | The archive simulator's `harmed` and `strayed` | Stricter (read) | One fault excused every loss in the run. It now excuses only certain spans, by channel and region. |
| | An observer does not inspect slots before its first window | As strict (read) | Had the two answers come in order, those slots would have been in the first window, which was never inspected. |
| | Four waits became limits | Stricter (read) | Each mark accepted any delay, and each test now has a bound. |
| | The simulator's judge passed [two](lost-parts.md) [rules](bugs/hung-encoder-stalls-a-window.md) that gave slots up early | Tightened | It now fails a gap before the deadline, and one that a cut-off encoder could fill when no other ran. With those rules put back, it objects to both. It still misses an encoder that is paused, which only a scripted test covers. |

## Later changes

Another model, which wrote none of these, checked them by reading alone. It tightened none, since it could not run them.

| What changed | Verdict | Why |
|---|---|---|
| Equal channels are equally late only in a brief overload. In [a lasting one](congestion-collapse.md), some stall | That assertion is looser; no promise is weaker | `01d3ce3` had neither the test nor a promise of fairness, and promise 5 needs stores that keep up. The new tests demand that most channels that fit stay on air, and that everything is sent afterwards. Limit 6 now says that channels stall, and when they lose media. |
| The judge excuses a node that is dead just before or after a watch | Slightly looser; sound | A slot that was due before the watch is excused only if its region is excused for the whole watch. A store's outage is lengthened only if probes found it dead at the end, and its excuse has no time limit. It is not probed again, but its 404 or wrong bytes still count. |
| The audit excuses a control member whose link to one other is cut or slow | A new check; sound, but wide | A member that cannot reach its leader cannot commit. The audit does not know who leads, so it also excuses a member that can. Only refusals and silence are excused. |
| The audit takes a 404 from a failing disk as a possible copy | **Looser than `01d3ce3`, and than its reason** | It is right for a dead disk or failing reads. But `unreadable` covers every `BadDisk` fault, so also a full disk, and slow or failing syncs. Those disks can be read, and are where a store might vouch for a copy that it has not saved. During those faults the audit cannot show that, though the drills' judge still counts a 404. |
| The audit lets an ended, unarchived channel be refused after two sites lose a disk | A new check; follows limits 2 and 3, but wide | It counts any store of a site, and not only the channel's. Only a refusal or silence is excused, and the report counts each. |
| Shaka's two skips past a gap became limits | Stricter | The marks accepted a minute's skip, or a whole slot. The tests now allow 10 s of lost pictures, or 0.5 s. The second uses a copy of Shaka with a third race mended, but a new trial runs the released one. That the first two failures were that race is only inferred. |
| Shaka's wait at a recording's end became a limit | As strict | It must still come within 0.2 s of the end, and must now end with the advised settings. |
| dash.js may never start in a gap | A new limit, partly by choice | No test was loosened. A false `presentationTimeOffset` avoids the commoner form, and was rejected. Only the advised settings are tested. |

The players' limits rest on faults that were traced in the players' code, and not on proofs that no manifest could avoid them. Two of 45 Shaka viewers also stood still for 36 s at a gap, which is not traced.

The audit's excuse for an unreadable copy has since been narrowed to dead disks and failing reads, as that reading asked.
Lateness is no longer excused by a store that had the channel only long before or after. That is tested on a made-up record, and no audit with moves has run since.
