# A backlog of subtitles that is resent slowly can be given up (open)

**Found by** a model, in reading what [an earlier fix](trailing-subtitles-hold-pictures.md) left, and shown in a test. It was not run on real processes.

**How it shows.** An outside encoder resends old subtitles at under about 1.4 times real time. Its store then does not count the next slot as owed, so nothing waits for it.

**Cause.** Subtitles that always trail must not hold up the pictures, and ingest takes a small gain on real time for none.

**Not tried.** Judging the gain over a longer time would tell the two apart, but would keep the pictures off air for that long after each pause.

**Test.** `TestSubtitlesThatGainSlowlyAreABacklog` is marked at 1.25 times real time, and strict at twice.
