# After two sites were down, a backlog of small segments crossed no faster than it had been made

**Found by** a model-run audit on nine machines: `start=` playlists answered 503 for 30 to 35 s after a pause of 25 s.

**Cause.** The bytes that the backlog may have under way are worked out from the bitrate, and are 1 MiB at least. But each fetch was counted against them as 32 KiB or more,
which is its cost to the disk. So 32 small segments crossed in a round trip, however empty the link. A flow can grow beyond that between slots' ends, which hid the mistake.
One channel with parts stops the growth for the whole store, since a part is always about to end, and the audit had twelve.

**Fix.** A fetch counts against the link as its own size, or 4 KiB if it is smaller. The bitrate is reckoned in the same way. The disk's bound keeps its 32 KiB.

| After a pause of 26 s, with 24 channels of small parts | Before | After |
|---|---|---|
| Simulated, with a round trip of 150 ms | 22.0 s | 7.4 s |
| Real processes on four cores, one run each, polled once a second | about 15 s | about 6 s |

Live came back as soon as before in both. One machine cannot show the nine machines' links or power losses, and that audit was not repeated.

**Wrong guesses.** Jitter on the links, which shrinks the flow. In the simulator it took 300 channels without parts only from 7 to 11 s.

**Cost.** Up to eight times as many small fetches start at once. A store that is overworked still falls to two. In two runs on cores that other work had filled, live came back
later than on the old build (6.5 s against 3.7 in one). The builds did not have equal shares there. In the simulator, with stores 30 to 60% busy, live came back at the same time on both.

**Test.** `TestABacklogOfSmallSegmentsCrossesFasterThanItWasMade`.
