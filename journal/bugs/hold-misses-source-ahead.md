# A recovery held back too few slots if the source was ahead of the hosts

**Found by** a model-run test of [holding back](recover-decides-slot-again.md). The source was 30 s ahead, and a site lost its disk and its encoder while another was down.
After `recover --yes`, four listed slots that only the absent store knew had other bytes.

**Cause.** The store placed the end of the hold by its own clock. With no input and one peer, that is the host's.

**Fix.** It takes the latest of its own time and its peers'. With no word from an encoder or a peer it takes the host's time plus `max_source_skew`, and narrows the hold when [a steady word](hold-takes-backlog-for-now.md) comes.

**Cost.** A channel with no input keeps the wide hold, so live waits up to `max_source_skew` longer, or until a recovery that hears every node.
That is [a limit](guessed-hold-stalls-live.md).

**Test.** `TestAHoldCoversASourceThatIsAheadOfTheHosts`. `TestStoresThatRecoverTakeTheMembershipsThatTheFileGivesThem` now tells its stores the time. Its earlier form is that bug's test.

A hold [no longer narrows at all](unrecorded-lead-narrows-the-hold.md), and that entry's test has replaced those of narrowing.
