# A channel that was booked while a site was away was given a store that had died before

**Found by** the audit's check `wrong-end`. One of a site's two stores had been dead for three minutes when the site was cut off for 12 s, and a match was booked on the dead one.
Mending waits for the other to be steady for a minute. Before that, a second site's disk was rolled back, which left the match one voter. Every region then answered 503 for it, and no archive had it.

**Cause.** Placement replaced an unwell store or encoder only with one that was well, and a site that is away has none.

**Fix.** Failing that, it takes one that was still heard 10 s after the planned one fell silent. Nodes that went together keep their shares.
A member that has restarted during the site's absence has heard neither, and still keeps the planned one.

**Test.** `TestANewChannelKeepsOffNodesThatDiedBeforeTheirSiteWentAway`.
