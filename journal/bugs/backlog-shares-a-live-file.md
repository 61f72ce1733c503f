# A backlog's copies stay on disk for as long as the live ones that were written beside them (open)

**Found by** the simulator, whose judge was then [given an excuse](../loosened-tests.md).

**How it shows.** The store has let a copy go, and its bytes are still on disk over 30 s after the retention. Nothing is lost or served, and a takedown or a disk under pressure does not wait for this.

**Cause.** Room is freed by whole files. A copy that comes a minute late shares its file with slots that are a minute newer.

**Fix to try.** Write backlogs to files of their own.

**Test.** Seed 10 of `TestARecoveryKeepsWhatAnAbsentWitnessKnows` is marked.
