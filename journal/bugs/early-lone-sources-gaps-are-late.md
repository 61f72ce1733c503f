# If an early source is fed at one site and stops, its gaps are listed late by its lead

**Found by** a model's review of [the fix that follows such a source](early-lone-source-trails.md).
In the test, a source that is 20 s ahead of the hosts falls silent. Its gaps are listed 20 s later than those of a source with no lead.

**Cause.** The two sites with no input go back to their hosts' time as soon as the third stops delivering. A gap needs the vote of one of them.

**Tried.** Keeping the lead after the source had stopped. If the lone encoder was wrong, encoders that then started on time lost 19 slots.

**It cannot be avoided without gaps.** Take two runs in which one encoder delivers 20 s ahead of the hosts, and then stops. In the first the source is early, and promise 5 wants gaps by that encoder's time.
In the second that encoder was wrong, and the other two start on time 15 s later. They have those slots within their deadline, so promise 4 forbids the gaps. Every node sees the same until they start, and a gap is final.
How long the lead has lasted, or that the encoder still states it, can be the same in both runs. A second site with input, or an encoder there that states the time, ends the doubt.

**Closed** as a [stated bound](../../docs/promises.md#limits).

**Test.** `TestTheGapsOfAnEarlySourceThatOneSiteHasAreLateByNoMoreThanItsLead`.
