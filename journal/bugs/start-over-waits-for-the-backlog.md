# After two sites were down, `start=` playlists answer 503 until the whole backlog has crossed (open)

**Found by** a model-run audit. In the simulator they are back 21 s after a pause of 30 s, on links of 2.5 times the bitrate. Live is back in under 5 s.

**Cause.** Such a playlist lists every slot in order, and a slot is listed only once it is at two sites. The pause's media is at one site, and must cross in what live leaves of one link.
That takes [17 s at least](../backlog.md) here. Listing it sooner would break promise 2, and marking it as gaps promise 4, so only a wider link cures it.

**Tried.** Small segments were held back needlessly, which [is fixed](small-backlog-crosses-slowly.md). Large ones cross within a quarter of what the link allows.

**Test.** `TestStartOverComesBackInTimeAfterALongPause` is marked.
