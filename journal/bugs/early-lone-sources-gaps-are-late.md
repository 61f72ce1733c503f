# If an early source is fed at one site and stops, its gaps are listed late by its lead (open)

**Found by** a model's review of [the fix that follows such a source](early-lone-source-trails.md).
In the test, a source that is 20 s ahead of the hosts falls silent. Its gaps are listed 20 s later than those of a source with no lead.

**Cause.** The two sites with no input go back to their hosts' time as soon as the third stops delivering. A gap needs the vote of one of them.

**Tried.** Keeping the lead after the source had stopped. If the lone encoder was wrong, encoders that then started on time lost 19 slots.

**Test.** `TestTheGapsOfAnEarlySourceThatOneSiteHasAreListedOnTime` is marked. It fails if a gap is late by over a second more than the lead.
