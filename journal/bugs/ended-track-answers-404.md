# An ended track's live playlist turned 404, and Shaka stalled

**Found by** a model-run test of clients and connectors, as a lead: the playlist never had `EXT-X-ENDLIST`.

**Cause.** A playlist was refused once no listed slot had its track. But players keep the master playlist that they started with.

**Fix.** The live playlist goes on as gaps. We ended the top rendition of a real cluster under its viewers, in one run for each row:

| After the track's end | hls.js | Shaka | Shaka, as advised |
|---|---|---|---|
| Gaps for a window, then 404 | No stall | No stall | Stalled for 10 s, and loaded again |
| `EXT-X-ENDLIST`, the first guess, put in by a proxy | Still frozen after 40 s | The same | Not run |
| Gaps for good | No stall | No stall | No stall |

This holds for slots of gate version 4. At first it left out outputs that filter by bitrate, as a model-run test of the fix found. A track that the filter itself ends needed [a fix of its own](filtered-out-track-answers-404.md).

**Cost.** None.

**Test.** `TestAnEndedTracksLivePlaylistGoesOnAsGaps`, which fails without the fix.
