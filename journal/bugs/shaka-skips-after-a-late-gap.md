# In HLS, Shaka sometimes skips one slot more than a gap that is listed at its deadline (open)

**Found by** `TestPlayersCrossARealGap`, in 2 of 8 runs, once a slot that every site lost [waited for its deadline](short-copy-gives-slot-up.md). With the gap listed at once, 3 of 3 runs passed, on busier cores.

**Cause.** Not traced. Both times Shaka had started quickly, and ran out of media at about the moment that it learned of the gap. It stalled for 2 s and went on one slot too far.
The two [known races](shaka-skips-past-a-gap.md) were mended in that copy.

**Not fixed.** Listing the gap sooner would break promise 4, and lose for every viewer and archive a segment that a site has.

**Test.** `TestPlayersCrossARealGap`. Only that player's skip of one more slot is marked as expected to fail.
