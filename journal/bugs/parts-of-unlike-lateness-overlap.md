# A segment whose parts come from encoders of unlike lateness has overlapping presentation times (open)

A model-run test fed a channel of parts from three encoders, one of which presented its pictures two frames late.

**Cause.** Each part keeps its encoder's presentation times. Where a late site's part is followed by a punctual one's, they overlap by the difference.

**Fix.** None. Moving the later part would put its pictures out of step with the sound. Give every site's encoder the same lateness.

**Cost.** None.

**Test.** `TestPartsOfSitesThatDifferInLatenessDoNotOverlap`
