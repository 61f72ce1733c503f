# A few old slots that waited for a dead site kept live off nearly full disks

**Found by** a model-run test on saturated processors, once in six runs, with no logs kept. One site was down, and the other two had 146 MiB free. Publishing stayed paused for the 80 s that were watched,
90 segments stayed undecided, and over 40,000 fetches failed.

**Cause.** Slots that neither site has seen wait `wait_for_site` for the third. Their span is then the first undecided one, and a disk at [its reserve](../room-to-finish-a-span.md) refuses every later span.
So live paused for five minutes with the reserve unused, which is longer than encoders keep their media. It takes no small disk, only one that has filled to its reserve.

**How it was traced.** The channel was due to start 4 s after its processes, which a busy machine can miss. With the start put 28 s before them, the same script on `1de96a6f` left the same 90 segments undecided,
with 185 MiB free and 310,000 failed fetches. That the first run started late is inferred from this match.

**Fix.** An absent site is given up once its slots have kept live off the disks for 45 s. The script then ends with every segment of the outage decided.

**Wrong guesses.** That the 146 MiB were kept for votes: only 64 were. That retries of refused fetches starved the first span: in the simulator, overloaded stores recovered in 11 to 23 s with those retries, and in 13 to 20 s without.

**Cost.** If that site returns later with the media, the slots stay gaps, and only clips have it.

**Test.** `TestAnAbsentSiteDoesNotKeepLiveOffNearlyFullDisks`. Without the fix, live trails by 5 min 38 s.
