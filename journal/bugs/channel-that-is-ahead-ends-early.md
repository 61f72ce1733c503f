# A channel that gets ahead of the clock in its last seconds ends early (open)

**Found by** the model that let channels [stay ahead](../staying-ahead.md), as a cost of that design.

**How it showed.** A feed was 6 s late for a while, and caught up. The last 6 s that came before the channel's booked end did not air, however long before that was. They stayed in the encoders' files. The lead can be up to 30 s.

**Cause.** An end is a slot, and the feed's pictures then lie that much later than they came.

**Fix.** The plan already has each channel's lead, on the word of two sites. In a channel's last minute the control log's leader [extends it](../../internal/control/draft/ends_ahead.go) by that, as an operator would.
The record keeps the time that was asked for, so the lead counts once. An end "at once" already allows for it.

Having the voters move the end would need no quorum of the log. But every encoder and packager goes by the plan's end, and it would change what a store votes for.

**Cost.** The cluster changes a channel's `end`, so `apply` then reports that key as drift. If the feed wins its lead back after that, the channel [runs on by as much](extension-outlasts-its-lead.md).

**What is left.** The end stays where it was if:

- the lead is under 3 s or a segment, as drift and a copied track's usually are;
- the feed catches up within about 8 s of the end by its new time, which is too late for an extension;
- the log has no quorum, or the extension [would reach the next booking](extension-airs-the-next-match.md) of the same input or stream key.

**Tests.** `TestAChannelThatIsAheadRunsUntilTheClocksReachItsEnd` and `TestAnEndAtOnceIsNotPutOff` show the fix. `TestAChannelThatIsAheadAirsAllThatCameBeforeItsEnd` demands every picture of a channel that is extended, and is marked for one that is not.
