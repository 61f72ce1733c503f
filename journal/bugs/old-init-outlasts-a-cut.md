# After a cut between a site's two stores, a run's old init segment passed for its latest

**Found by** a model, in reading what [an earlier fix](run-unknown-at-another-store.md) left, and shown in a test. It was not run on real processes.

**How it shows.** During a move and a cut, a named run sends a new init segment to one store, and then media to the other. After the cut, both stores read its media under the old one, until it sends another.

**Cause.** The init segment with the newest media was taken for the later. A store that has missed the new one reads new media under the old.

**Fix.** A store notes between which slots the run last sent an init segment, and its handovers say so. Where that settles the order, it outranks the newest media.
Only handovers with no partial upload carry it. Those are never stored, and the last release ignores their last bytes.

**Wrong guess.** It was thought to need a stored format. But a handover that is kept on disk never replaces an init segment.

The slots during the cut are [a bug of their own](cut-off-store-keeps-an-old-init.md).

**Cost.** A few bytes in each handover.

**Test.** `TestAStoreThatHasMissedARunsSlotsRefusesItUntilItSendsItsInitSegment`.
