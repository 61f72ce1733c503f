# With long segments, a change of tracks that was called off in time happened all the same

**Found by** a model-run test of subtitles and ladders, also on `1de96a6f`. With 6 s segments, a track's end was called off 10 s ahead. The call got 200, and the track ended for good.

**Cause.** Stores decided a change of tracks two segments ahead. With segments of over 2.5 s, that is before the 5 s of notice that the plan asks for.

**Fix.** They decide it at most 4 s ahead, unless media or votes have got there.

**Cost.** With long segments, the decision has less time to spare.

**Test.** `TestAChangeOfTracksCanBePutOffWithTheLeastNotice`, which fails without the fix.
