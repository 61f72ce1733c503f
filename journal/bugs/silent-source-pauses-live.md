# A silent source pauses live, if its outside encoders keep their connections open (open)

**Found by** a model-run test of [the fix for stalled encoders](delay-makes-gaps.md), which caused it. `1de96a6f` listed those slots as gaps within 4 s. Playlists now trail by up to three minutes until the source is back, which breaks promise 5. Nothing is lost.

**Cause.** An encoder with no input and one that has stalled both send nothing on an open connection. The first needs gaps within three segments. The second still has its segments, and a gap is final.

**Not fixed.** Undoing that fix would bring back gaps of segments that every site sent whole. Only the encoder can tell the two apart, by disconnecting or by sending filler while it has no input.
Nobody else has checked this argument, so it is not yet a limit.

**Test.** `TestASilentSourceBehindConnectedEncodersIsListedAsGapsOnTime` is marked. It fails all the same if live trails by over 190 s.
