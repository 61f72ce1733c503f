# Which sound is which

Four faults came from taking a language and a role for a sound's identity.

| Fault | Change |
|---|---|
| Two commentaries shared an AdaptationSet, and dash.js switched between them | Tracks that name different streams have sets of their own, with labels. |
| A dual-mono stream aired both its languages | A descriptor with two languages gives each track its own channel. |
| The AC-3 twin of an AAC sound was never taken when that left | A stream with the same stated language and role, in another codec, may be taken. |
| A commentary with the main sound's label replaced it | A stream that has run beside the track's own for over 10 s is no move. |

**Where the first is recorded.** The first idea was to group by `pid` as the MPD is rendered. But a `pid` may be corrected on air, and published Periods and recordings would then change. Refusing such ladders would leave those that are stored wrong.
So the presentation record numbers the sounds, as it has changed bitrates. It says nothing for an ordinary ladder, and a change starts a Period.

**What is still a guess.** The last two rules are, and they add one wait. A feed does not say whether two streams are one sound, so no fact can be recorded. A track that names its `pid` uses neither.

**Tests.** `TestDifferentSoundsOfOneLanguageAndRoleHaveSetsOfTheirOwn`, `TestATrackFollowsOnlyAMoveOrItsOwnSoundInAnotherCodec` and `TestATrackTakesItsOwnSoundOrNone`
