# `CUE-OUT` could state the length of a break's first advertisement

A model found this on real processes. One `time_signal` started a placement opportunity (0x34) that was planned for 8 s, and an advertisement (0x30) of 2 s within it.
The playlist said `#EXT-X-CUE-OUT:2.000`, and `CUE-IN` came at the opportunity's end. An inserter that goes by the `CUE` tags fills too little of the break.
The date ranges have both breaks, each with its own length.

**Cause.** The `CUE` tags cannot nest. Of the breaks that qualify, `markers` in `packager/manifest` takes the first in the slot's outcome, and breaks that start together were there in the order of their types, so 0x30 always came before 0x34.
`CUE-OUT-CONT` chooses its `Duration` in the same way.

**Rejected.** The packager could take the break that is planned to end last. That would change the tags of slots that are already listed, and regions would differ during an upgrade.

**Closed.** Of breaks that start together, stores now propose the longest first, and the joining of parts keeps that order. A break with no planned length goes ahead of the advertisements that start with it.
The order needs no version gate, since packagers of every release go by the outcome. Stores of two releases may propose such a slot differently, as they do when only one has heard a cue, and one proposal is decided.

**Left.** If the whole break's cue comes only after the advertisement's first slot or part is decided, `CUE-OUT` has the advertisement's length. That is [a limit](cue-after-its-slot-is-listed.md).

**Tests.** `TestCueOutStatesTheLongestOfBreaksThatStartTogether`, `TestBreaksThatStartTogetherAreProposedLongestFirst`, `TestJoinedPartsKeepTheLongestBreakFirst`. The fix was not run on real processes.
