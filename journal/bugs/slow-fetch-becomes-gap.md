# Segments that were crossing a slow link were given up as gaps

**Found by** model-run tests with links of finite speed. After two sites were down for 20 s, on links of 40 Mbit/s, 61 of 288 segments that the third had whole were gaps. Links of 2.5 times the bitrate lost 7 to 12.

**Cause.** A fetch that had run for a second counted as failed. The core heard only of fetches that ended, so it could not tell a full link from a dead one. A fetch was also cut off after 8 s, however well the link delivered.

**Fix.** The host tells the core how many bytes have come from each peer. While they come at 256 KiB/s or more, a copy that has been asked for is *crossing*: its site may be passed over for another's copy, but not for a gap. A fetch may take 30 s.

**What stays.** For a live slot that a healthy pair has seen from its start, promise 5 still wins, now 5 s after the slot's end and not 3. Waiting longer would put a channel ever further behind when two sites have no input and the third has a thin link.

**Cost.** After a pause, live waits for its first window to cross, where it used to go on with gaps.

**Tests.** `TestAnOnlyCopyThatIsCrossingHasAllTheTimeThatTheEdgeAllows`, `TestWhatOneSiteKeptThroughAnOutageIsNotGivenUpWhileItCrosses`.
