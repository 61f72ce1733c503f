# A store that was cut off took memory without bound

**Found by** a model tester, on real processes.

**How it showed.** With 200 channels, a store whose site was cut off grew by 332 MiB in two minutes, and its peers by 30 at most. A restart did not free that.

**Cause.** Each undecided slot of each track kept a `slots.Range`, its evidence and a place in its media file's list. Every checkpoint and every start held them all.

**Fix.** Old ranges are [folded into pages, which go to disk](../folding-a-backlog.md). That entry has the figures and the cost.

**Tests.** `TestAStoreThatIsAloneForAnHourTakesLittleMoreMemory` and the others in `internal/store/alone_test.go`, and the simulator's `TestAFoldedBacklogThroughFaults`.
