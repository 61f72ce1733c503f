# With no quorum, a call that carries a whole plan got 429, or its 503 after up to 9 s

**Found by** the model-made audit, while two members' disks were full, and again while all nodes restarted.

**Cause.** A member serves one `apply`, export or change of many channels at a time. The next waited 4.5 s for its turn, and only then began its own 4.5 s for a quorum.
One that got no turn was answered 429. That blames the caller and says that nothing has changed, though it was also the answer to repeats of changes that had been made.

**Fix.** The wait for a turn comes out of the call's 4.5 s, and ends in 503.

**Cost.** A call that has queued behind a long one has less time to commit, so it may have to be repeated. The commands do that by themselves.

**Test.** `TestCallsThatWaitForTheirTurnGet503InTimeWithNoQuorum`.
