# An early source that was fed at one site was published late by its lead, for ever

**Found by** a model-run test of the core. One outside encoder's timestamps were steadily 20 s ahead of the hosts. Live was 21 segments behind after 100 s, with no fault.

**Cause.** A site with no input takes the middle of its own time, its peer's and its host's. Its own began as the host's, so it never followed, and would not vote so far ahead.

**Fix.** It follows a lone peer that has kept its lead for longer than the lead itself, unless its own encoder states a time. That is the wait that [a jump](lone-jump-holds-live.md) has. It still comes back when the peer does.

**What failed.** The first form stayed ahead after that peer had stopped. A model's review showed that encoders which then started on time lost 19 slots. A site now drops the lead as soon as the peer does not deliver, which leaves [an open bug](early-lone-sources-gaps-are-late.md).

**Cost.** Live trails for the first 23 s of such a source. If the lone encoder was wrong, the slots that it has filled early keep its pictures.

**Tests.** `TestAnEarlySourceThatOneSiteHasIsPublishedOnTime` and `TestALoneEarlyEncoderThatStopsLeavesNoGapsForThoseThatComeOnTime`.
