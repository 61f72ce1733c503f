# After two sites were down, `start=` playlists answer 503 until the whole backlog has crossed (a limit)

**Found by** a model-run audit. In the simulator they are back 21 s after a pause of 30 s, on links of 2.5 times the bitrate. Live is back in under 5 s.

**Cause.** Such a playlist lists every slot in order, and a slot is listed only once it is at two sites. The pause's media is at one site, and must cross in what live leaves of one link.
That takes [17 s at least](../backlog.md) here. Listing it sooner would break promise 2, and marking it as gaps promise 4, so only a wider link cures it.

**Tried.** Small segments were held back needlessly, which [is fixed](small-backlog-crosses-slowly.md). Large ones cross within a quarter of what the link allows.

**Why it is a limit.** A second model has checked this. Take two runs in which the surviving site made different bytes during the pause. The site that returns must store different bytes in each, and cannot tell them apart until those have crossed.
A playlist that stopped at the pause would be just as late, and would take back a viewer who came from live. The limit does not apply if the returning site's encoder kept the same bytes.
The 503 used to blame the stores and archives, and now says that the range has yet to be filled in.

**Test.** `TestStartOverComesBackInTimeAfterALongPause` allows a quarter more than the pause's bytes need, and 5 s. After pauses of 30 and 60 s that is 23.8 and 42.5 s, and the worst of three runs took 21.7 and 40.3 s.
