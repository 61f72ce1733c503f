# A recovery that does not know the source's time keeps live off for `max_source_skew` (a limit)

**Found by** a model-run test of [the fix for a source that is ahead](hold-misses-source-ahead.md), which caused it. One site was down, another lost its disk, and `recover --yes` was run,
with a window of 6 segments of 1 s and the default skew of 2 minutes. That breaks promise 5, beyond [the wait of a window](hold-keeps-live-off-a-window.md). Nothing is lost or wrong.

| Case | Until live | Before that fix |
|---|---|---|
| An external channel with no encoder, which owes gaps on time | 117 s | 3 s |
| No input during `recover`; the store restarts; input returns | 109 s after the input; 1 s without the restart | 1 s |

`recover` said "up to 11 segments" in both.

**Cause.** When nobody has stated the source's time, `hold` adds `max_source_skew`, and narrows that at the first word. In the first case none comes.
In the second the store had forgotten that it guessed, since `guessedGain` was not stored.

**Fix, of the second case.** The gain is in the channel's record, and `recover` names the longer wait. After a restart the hold narrows to two segments past that restart, and never widens.
The time of the loss is not stored: only the wall clock could carry it, and a clock that was set forward would make the hold too narrow.

**Why the first stays.** With no input, the stores in reach are in the same state whether the source was on time or `max_source_skew` ahead, with the absent store knowing outcomes that far.
Any narrower hold decides those slots twice in the second world. A wrong answer is worse than late gaps, and `--without` or a smaller `max_source_skew` shortens the wait.

**Why it is a limit.** A second model has checked this. It rests on the same finality as [the wait of a window](hold-keeps-live-off-a-window.md). The survivor's memory of having had no input is no help:
the other two may have been fed after it last heard them. Only a channel with a feed has anchors, and those two could have decided a new one. `recover` states the longer wait.

**Wrong guess.** When the wider hold failed `TestStoresThatRecoverTakeTheMembershipsThatTheFileGivesThem`, its stores were told the time. That hid this bug, and a model's second reading refused it.

**Test.** `TestStoresThatRecoverWithNoInputTakeTheMembershipsThatTheFileGivesThem` is that test's earlier form. It demands all three voters from `max_source_skew` and two segments after the recovery. `TestNoLaterWordOnTheSourcesTimeMovesAHold` has the restart.

Input after the loss proves no more than none does, so this wait [now holds for every channel](unrecorded-lead-narrows-the-hold.md).
