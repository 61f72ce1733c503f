# A segment whose parts come from encoders of unlike lateness has overlapping presentation times (open)

A model-run test fed a channel of parts from three encoders, one of which presented its pictures two frames late.

**Cause.** Each part keeps its encoder's presentation times. Where a late site's part is followed by a punctual one's, they overlap by the difference.

**Fix.** None. Moving the later part would put its pictures out of step with the sound. Give every site's encoder the same lateness.

Showing only its first pictures later, at twice the speed until they have caught up, would keep the sound in step. It was worked out and not built. A segment is its parts joined, so the
part's own URL would change too, and `low-latency.mpd`, where the overlap does no harm because the part starts a Period, would state a time that its bytes do not have.
That form would need URLs of its own. The same overlap between two segments would stay, since the one before may be undecided.

It would also change the bytes of segments that are already published, unless a new mark told them apart.

Ingest could make the sites alike, which was reasoned and not built either. It cannot know whether a late encoder has moved its sound too. So moving that site's pictures to the grid, or to the lateness
that is on air, could put them out of step with the sound for as long as it is preferred, to mend a few frames at a takeover. Refusing a site of another lateness would turn a takeover into a gap.

**Cost.** None.

**Test.** `TestPartsOfSitesThatDifferInLatenessDoNotOverlap`
