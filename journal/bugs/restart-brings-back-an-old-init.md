# A store's restart during a move can put a run back under its old init segment

**Found by** a model-run test on real processes, in 5 of 16 channels. `1de96a6f` has it too.

**How it shows.** A move is planned, and a named run has posted to the later store. That store is down for 4 s, and the run sends a new init segment to the voter. It then returns to the later store.
From then on its segments are listed under the old init segment, at both stores, so they may not decode. Every upload gets 200. It lasts until the run sends an init segment.

**Cause.** The restarted store trusts the init segment on its disk, and the run's request can come before the voter's handover. [The order of a run's init segments](old-init-outlasts-a-cut.md) is kept only in memory, so that store's handover then replaces the voter's newer one.

**Fix.** A store that has restarted, or has missed any of a run's frames, [asks the site's other stores](../refusing-at-ingest.md), and answers 412 unless all agree. No handover replaces an init segment.

**Test.** `TestAStoreThatHasMissedARunsSlotsRefusesItUntilItSendsItsInitSegment`.
