# A repeated or overtaken fragment threw away its slot's subtitles

**Found by** a model-run test of ingest.

**Cause.** A track gathered one slot at a time, and started it afresh whenever a fragment went back.

**Fix.** It gathers up to eight, and each fragment fills what its slot still lacks.

**Cost.** Up to 2 MiB of memory for a text track.

**Tests.** `TestSubtitlesJoinInAnyOrderAndWithRepeats`, `TestTheLastFragmentOfSubtitlesIsEnoughToSendAgain`.
