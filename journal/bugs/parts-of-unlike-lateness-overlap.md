# A segment whose parts come from encoders of unlike lateness has overlapping presentation times (open)

A model-run test fed a channel of parts from three encoders, one of which presented its pictures two frames late.

**Cause.** Each part keeps its encoder's presentation times. Where a late site's part is followed by a punctual one's, they overlap by the difference.

**Fix.** None. Moving the later part would put its pictures out of step with the sound. Give every site's encoder the same lateness.

Showing only its first pictures later, at twice the speed until they have caught up, would keep the sound in step. It was worked out and not built. A segment is its parts joined, so the
part's own URL would change too, and `low-latency.mpd`, where the overlap does no harm because the part starts a Period, would state a time that its bytes do not have.
That form would need URLs of its own. The same overlap between two segments would stay, since the one before may be undecided.

**Cost.** None.

**Test.** `TestPartsOfSitesThatDifferInLatenessDoNotOverlap`
