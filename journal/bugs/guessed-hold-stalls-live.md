# A recovery that does not know the source's time keeps live off for `max_source_skew` (open)

**Found by** a model-run test of [the fix for a source that is ahead](hold-misses-source-ahead.md), which caused it. One site was down, another lost its disk, and `recover --yes` was run,
with a window of 6 segments of 1 s and the default skew of 2 minutes. That breaks promise 5, beyond [the wait of a window](hold-keeps-live-off-a-window.md). Nothing is lost or wrong.

| Case | Until live | Before that fix |
|---|---|---|
| An external channel with no encoder, which owes gaps on time | 117 s | 3 s |
| No input during `recover`; the store restarts; input returns | 109 s after the input; 1 s without the restart | 1 s |

`recover` says "up to 11 segments" in both. Running it again did not help in the second.

**Cause.** When nobody has stated the source's time, `hold` adds `max_source_skew`, and narrows that at the first word. In the first case none comes.
In the second the store has forgotten that it guessed, since `guessedGain` is not stored.

**Suggested fix, not tried.** For the second case, store the gain: the seats, the earlier `heldBelow`, and the host's time of `votedTill`.
For the first none is known, since a narrower guess lets a source that is ahead have slots decided twice. That is worse, so the fix that caused this stays. `recover`'s advice should name the longer wait.

**Wrong guess.** When the wider hold failed `TestStoresThatRecoverTakeTheSeatsThatTheFileGivesThem`, its stores were told the time. That hid this bug, and a model's second reading refused it.

**Test.** `TestStoresThatRecoverWithNoInputTakeTheSeatsThatTheFileGivesThem` is that test's earlier form, and ends at its mark. `TestAGuessedHoldNarrowsWhenInputReturns` has the restart.
