# A region with a new archive lists an ended channel's deleted recordings (open)

**Found by** a model-run test of the archive, in two runs of two. `794e05a` does the same.

**How it shows.** A channel ends and expires in three regions, and the retention is then made longer. One region goes down and another loses its archive. That one's playlists of the channel answered 200 for all 48 s watched, and their segments 503.
With every region up it was seen once, about 5 s after the start, and then cleared. So too in an added region that keeps longer.

**Cause.** A packager probes only the spans below the first mark of expiry that it is given. Its own archive answers first, and has none yet.

**A like case,** in three runs of three and on `794e05a` too: a store missed an ended channel's last slots, both regions deleted them, a hold came too late, and one region is down.
The other's restarted packager then lists those slots. It takes that store's one older copy to vouch for all later ones. No test shows this case, and no fix has been tried.

**Not chosen.** These were reasoned, and not built. Taking every region's highest mark would make all ended channels' manifests wait a second for a hung region, out of the time that a slow bucket needs to show a span.
Asking only when the own archive has neither mark nor index avoids most of that. But a span that one region has expired and another only lacks is not taken for deleted, so the brief case would stay.

**Cost.** None.

**Test.** `TestAnEmptiedArchiveDoesNotTakeDeletedSpansForKeptWhileARegionIsDown`.
