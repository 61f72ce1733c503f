# Tests and judges that were loosened after a failure

**Problem.** Between `c35a30af` and `9b6c3242`, nineteen tests and judges were changed after they had failed. A model that had written none of those changes read each, and asked whether the new form catches all that the old one rightly caught.

## Put back

| Test | What had been loosened | What the first form shows now |
|---|---|---|
| `test/sim/return_test.go` | 50 ms became 100 | [An open bug](bugs/return-costs-more-than-a-loss.md) |
| `test/sim/check_recovery.go` | A file could stay for a neighbour's sake | [A bug that is fixed](bugs/copies-wait-for-a-distant-mark.md), and [an open one](bugs/backlog-shares-a-live-file.md) |
| `test/sim/mending_test.go` | 30 s became 45 and 60 | [An open bug](bugs/sick-store-is-left-late.md) |
| `test/sim/cues_test.go` | One marked seed became any 2% | No seed is excused, and the 24 that run by default pass. Fresh seeds can meet [the race](bugs/late-cue-races-a-vote.md). |
| `test/sim/early_gaps_test.go` | 3.5 s more | [An open bug](bugs/hung-encoder-stalls-a-window.md) |
| `internal/ingest/two_encoders_test.go` | No cut between an init segment and its media | [An open bug](bugs/cut-off-store-keeps-an-old-init.md) |
| `test/anchorsim/judge.go` | An excuse for seed 9064 | [An open bug](bugs/restarted-encoder-remakes-a-slot.md) |
| `internal/verify/judge` | It asked again for a copy that broke off | [Fixed in the store](bugs/ring-overtakes-a-live-answer.md) |

Where a mark came back, the looser bound stays beside it with no mark, so that the bug cannot grow unseen.

## Weaker, because they hide an open bug

| Test | What it no longer tries |
|---|---|
| `test/players/cdns_test.go` | Shaka in HLS with a token leaves before its CDN dies. |
| `test/archive/late_archived_test.go` | It waits for the second site's verdict on late copies before it takes the disk. Without that wait it can reach [a limit](bugs/lone-second-copy-stays-doubted.md) on busy cores. |
| `test/players/breaks_test.go` | A protected break is under [the mark for stalls on a slate](bugs/protected-slate-stalls-busy-players.md), and runs with no parts. |

## Kept

| Test | Why |
|---|---|
| `audit/verdict/backlog.go` | A drop-out at two sites does not show that the third lacks the slot, so promise 4 demands the wait. The old check demanded a gap there. |
| `internal/verify/judge`, for a lost store | Two archives must give the listed bytes, and only for a store that the drill destroyed. Eight cases guard that. |
| `test/sim/check_provenance.go` | It blamed a gap on a track that the voters had ended. `checkLadder` judges that choice. |
| `test/disks/full_linux_test.go` | No promise puts an undecided slot at two sites. Every slot of the old range must still be served in the end. |
| `internal/node/storenode/hung_test.go` | It asserts the same loan. It no longer races a deadline in real time, which tested the machine. |
| `internal/encoder/transcoder/model_test.go` | The second that a break may precede its input's turn was already allowed for a switch, and now is for a fill too. |
| `test/archive/late_test.go` | A clip may change when a better late copy comes. The two clips must still be equal byte for byte. |
| `test/venue` | The same assertions, one crowded test at a time |
| `scenarios/friday-night*.yaml` | They are an easier load, and that which `lockstep init` writes. [Performance](../docs/performance.md) gives one epoch beside it. |

## Changed while flaky tests were traced

The same reader checked these, and found them as strict, but for one limit. `TestALossAtOneSiteOrTwoIsNeverSeen` read its recording 1 s after the end, and now has promise 5's three segments.
Three drills have [a mark](bugs/slow-start-spends-the-margin.md) that matches only if the logs show a slow start of a store.

Three tests of a store's first start now ask again whether an unused store is new. On starved cores no member answered in 2 s, and the store rightly counted as in use.
A second reader found them as strict, but that a member which wrongly answers "in use" for under a minute would pass.

`TestOnlyStoresAndPackagersBringTakedownsFromAFork` failed once beside the other unit tests, when its member answered that it had no quorum just after it had had one. Why it lost that was not logged.
The test now asks again after that one answer, as a follower does. What it demands of the takedowns is unchanged. A second reader accepted that, though a member that wrongly loses its quorum for under a minute would pass.

## Changed to give the browser tests room

No limit was changed. [The journal](room-for-real-time-tests.md) has the reasons.

| Tests | What changed | What they no longer try |
|---|---|---|
| All with a browser | They have cores of their own, Chromium's headless shell, and files in memory. | Players on crowded cores, and their stores on a disk |
| Those with a low-latency Shaka | It has [the settings that are now advised](bugs/shaka-advice-leaves-too-little.md). | A viewer with under half a second in hand |
| `test/players/breaks_test.go` | A splice falls where the test says. | The other places to which a slow command moved it. One shows [an open bug](bugs/dashjs-skips-a-short-piece.md). |
