# `CUE-OUT` can state the length of a break's first advertisement (open)

A model found this on real processes. One `time_signal` started a placement opportunity (0x34) that was planned for 8 s, and an advertisement (0x30) of 2 s within it.
The playlist said `#EXT-X-CUE-OUT:2.000`, and `CUE-IN` came at the opportunity's end. An inserter that goes by the `CUE` tags fills too little of the break.
The date ranges have both breaks, each with its own length.

**Cause.** The `CUE` tags cannot nest. Of the breaks that qualify, `markers` in `packager/manifest` takes the first in the slot's outcome, and breaks that start together are there in the order of their types, so 0x30 always comes before 0x34.
`CUE-OUT-CONT` chooses its `Duration` in the same way.

**Considered.** The packager could take the break that is planned to end last. That would change the tags of slots that are already listed, and regions would differ during an upgrade.
Stores could put that break first in the outcome, behind the version gate, if the joining of parts kept their order. Neither has been tried.

**Test.** `TestCueOutStatesTheLongestOfBreaksThatStartTogether` is marked as expected to fail.
