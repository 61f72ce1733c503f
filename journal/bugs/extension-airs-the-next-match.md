# A channel that was extended for its lead aired the next match

**Found by** a model's second reading of [that extension](channel-that-is-ahead-ends-early.md), on real processes. No release had it.

**How it showed.** Two matches were booked back to back with one stream key. The first one's uplink was 7 s late and caught up, so its end was put off by 8 s. Its sender then stopped, and the next match's began on time.
The first channel aired 180 pictures of the second match. It aired none with an uplink that was never late, or with the build before.

**Cause.** The lead is won back while nobody sends. Only bookings that share a port were kept from overlapping, and those that share a stream key may.

**Fix.** The leader makes no extension that would reach a later booking of the same feed. Ending early keeps the pictures in files, and another match's cannot be taken back once aired.

**Test.** `TestAChannelIsNotExtendedIntoTheNextBookingOfItsStreamKey`.
