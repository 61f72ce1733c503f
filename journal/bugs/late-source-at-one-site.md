# A late source was all gaps if one site had it, or if its stores were replaced before the start

**Found by** a model-run test with no fault. With one outside encoder 8 s behind the hosts, every upload got 200 and every slot was a gap.
With three encoders 20 s behind, draining the booking's three stores cost its first 8 slots.

**Cause.** A store with no input takes the middle of its own time, a peer's and its host's. If it never had input, its own is the host's, which so counted twice.
New voters get no uploads before the start, and went by their hosts too.

**Fix.** A store whose encoder states no time is never ahead of the only site with input, within `max_source_skew`. Until it has heard anybody, it goes by how late the plan says the source is.

**What failed.** At first the plan's word also replaced the time that a restarted store remembered.

**Cost.** If the only encoder's time is wrongly behind, gaps are listed that much later.

**Tests.** `TestALateSourceThatOneSiteHasMakesNoGaps` and `TestNewVotersGoByThePlansWordOnALateSource`.
`TestOneWrongSiteDoesNotSetTheTimeOfOneWithNoInput` demanded the bug for a site that is behind, so that case now has a second site with the right time.
