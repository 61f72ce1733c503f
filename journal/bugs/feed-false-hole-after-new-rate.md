# A whole feed lost a slot just after its rate was first stated, or fell

A model-run test of [an earlier fix](feed-repeated-loss-published.md) found two cases: film in a 59.94 Hz feed whose first step was the long one, and a stated fall from 50 to 25 Hz with B-frames.

**Cause.** A newly stated rate empties the remembered steps, and the next few were trusted too far. One step of 50 ms passed for a feed slower than film. After a fall, decode times trail by a few pictures,
and their short steps passed for the usual ones.

**Fix.** The very first step may be as long as film's long one. After a fall, the reckoning starts with two steps of the stated length.

**Cost.** One rare loss was [seen a picture late](first-loss-at-60-hz-seen-late.md).

**Tests.** `TestDecodeTimesMayTrailAStatedRate`, and film from its long step in `TestHolesDoNotExcuseHolesAndWholeFeedsHaveNone`.
