# A channel that was extended for its lead can air past its booked end (open)

**Found by** a model's second reading of [that extension](channel-that-is-ahead-ends-early.md), on real processes.

**How it shows.** A push was 7 s ahead in its last minute, so its end was put off by 8 s. Its sender stopped, and began again at the booked end. The channel aired 6 s of what came after that. It can be 30 s.
A booking of the same feed [prevents the extension](extension-airs-the-next-match.md), unless it is made afterwards.

**Cause.** The lead is won back while nobody sends, or as the feed gets late again, and the end stays where it was put.

**Not tried.** Having the leader bring the end back as the lead falls. That needs 5 s of notice, so it would only narrow the case. Encoders could instead leave out what comes after `end_by_clocks`.

**Test.** `TestAChannelThatHasWonItsLeadBackEndsAsBooked` is marked.
