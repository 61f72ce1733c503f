# In HLS, Shaka sometimes skips one slot more than a gap that is listed at its deadline (a limit)

**Found by** `TestPlayersCrossARealGap`, in 2 of 8 runs, once a slot that every site lost [waited for its deadline](short-copy-gives-slot-up.md). Shaka stalled for 2 s and went on one slot too far,
though its two [known races](shaka-skips-past-a-gap.md) were mended in that copy.

**Cause.** A third race in Shaka 5.3.8's `StreamingEngine`. At a gap it tries each variant, and looks up the next segment by the time at which the last one ended.
Its times for two playlists can differ by under a millisecond, and the lookup has no tolerance, so it may fetch the segment before the gap again.
If a handler that is left over from an earlier variant runs during that fetch, `handleStreamingError_` moves the iterator past the gap. The fetch then moves it once more, and the segment after the gap is never asked for.

**Evidence.** On our playlists the second fetch came at 3 of 18 consecutive positions of the gap, and again whenever those were repeated. The skip itself did not come back in over 200 trials.
So the second fetch was forced, by listing video segments 1.1 ms too short and delaying them by 0.3 s.

| Shaka | Trials that skipped a slot more |
|---|---|
| With the two known races mended | 5 of 12 |
| The same, and the handler returns if a fetch is under way | 0 of 18 |
| As released, with the advised settings | 0 of 6 |

The two first failures left no trace, so that they were this race is inferred from their symptoms.

**Why it is a limit.** The playlists are right to a millisecond. Lengths that are overstated would spare the second fetch, but would drift by over 40 s a day, and leave the other races.
Listing the gap sooner would lose a segment that a site may still have.

**Tests.** `TestGaps` has the trial "a gap that is listed at its deadline", with the same bounds as for the other races. `TestPlayersCrossARealGap` has all three mended, and allows no lost slot.
