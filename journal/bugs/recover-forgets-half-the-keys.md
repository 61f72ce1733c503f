# After `recover`, a repeat of a call from before the last 50,000 was made twice

**Found by** a model's review of the manual, which admitted it, though the API remembers 100,000 keys.

**Cause.** Half of the room was kept for whole receipts, however few those were. The rest were also put in newest first, so later calls pushed out the wrong ones.

**Fix.** A recovery keeps the newest keys that there is room for, oldest first.

**Cost.** Its entry can have twice as many digests. Shares still have those of only the last 262,144 revisions, so a key that is older than that is forgotten.

**Test.** `TestARecoveredLogKnowsAsManyIdempotencyKeysAsOneThatWasNeverLost`.
