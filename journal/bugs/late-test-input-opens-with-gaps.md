# A test channel whose input was late at every site opened with gaps

**Found by** a model-run record of clients' requests. An `input` `delay` of 5 s cost the first slot, and one of 20 s the first eight, though every site then uploaded them whole.

**Cause.** The simulated source began at the channel's first frame. Until a site has had frames it goes by its host's clock, and by that those slots were overdue.

**Fix.** If an input is over a segment late, the source begins that much earlier, and three segments more. A channel that is created less than the delay before its start can have no frame in time, and looks like one with a dead input.

**Cost.** Those frames are sent and thrown away.

**Test.** `TestALateInputShowsItsTimeBeforeTheChannelIsDue`.
