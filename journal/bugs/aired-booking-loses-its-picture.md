# A booking that aired as booked lost its slate picture

**Found by** a model tester, on real processes, before the release. A match was put off while its stores were down, and they aired it before they heard of that. The plan went back to the first booking, which no longer had `slate_picture`.

**Cause.** To [bound the log](pictures-break-recover.md), a record's earlier bookings are kept without their pictures. Going back to one took only the end, holds, blackouts and retention from the present booking.

**Fix.** It takes the picture too.

**Cost.** A booking that was cancelled has no picture left, so its slate is grey for the five seconds until it ends.

**Test.** `TestABookingThatAiredAsBookedKeepsItsPicture`
