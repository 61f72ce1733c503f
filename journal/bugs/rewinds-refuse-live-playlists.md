# Rewinds, or long windows alone, get live playlists refused

**Found by** a model tester. With 300 rewinding viewers, half of the requests for a split output's live playlist got 503. With 50 channels and a window of 24 h, 90% did. Three cores were idle.

**Cause.** The live manifests of outputs that split, or have a window or a delay, shared the rewinds' jobs, archive readers, cache and quarter of the processors. A long playlist was rendered and compressed whole for every track and slot.

**Fix.** They have [a lane of their own](../lanes-and-blocks.md), with all processors, and a short one waits for nothing. A long one is compressed in blocks, which are kept.

**Cost.** Up to 144 MiB for blocks. A player that takes neither gzip nor delta updates still has the whole playlist rendered.

**Tests.** `TestNoLivePlaylistWaitsBehindRewinds` and `TestALongPlaylistIsTheSameWhicheverBlocksAreKept`.
