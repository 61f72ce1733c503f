# A backlog that was only on disk came back without its ad breaks

**Found by** a model-run test of [the spool](../encoder-spool.md), on real processes. A match had a break and ended while all stores were down, and they stayed down for longer than `keep`. Its media was filled in, but the break was never listed.

**Cause.** An encoder kept its signals only while it had a backlog in memory.

**Fix.** A backlog on disk counts too.

**Cost.** None known.

**Test.** `TestSignalsLastWhileTheirBacklogIsOnlyOnDisk`
