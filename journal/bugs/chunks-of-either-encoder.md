# A chunk that may be a dead encoder's or its replacement's can cost the slot, or be joined to the wrong copy (open)

**Found by** a model, in listing what [the fix for a replacement's last chunk](replacements-last-chunk-distrusted.md) leaves. The first case below was also run on real processes.

**How it shows.** An encoder dies within a slot, and its replacement starts the slot again. Both have the same host, `User-Agent` and init segment, and number their fragments alike.
Each request has its own connection, or a proxy gives all the same one. Every request gets 200.

| Then | That site's copy |
|---|---|
| A late chunk of the dead encoder comes, and so does the replacement's version of it | None |
| The replacement never goes on to another slot | None |
| The dead encoder's last chunk comes late, and the replacement's own is lost, or is over half a segment later and behind its next slot | Has frames of both |
| The dead encoder's last chunk comes late, and the replacement's own has overtaken an earlier one | Has frames of both |
| The dead encoder's last chunk comes late, on the connection that opened the replacement's copy | Has frames of both |

**Cause.** Each case has a twin, in which the store gets the same requests at the same times and only the samples' bytes differ. In the twin of the first, the two versions are swapped.
In those of the second and third, the one version is the other encoder's. In that of the fourth, the early chunk is the dead encoder's. In that of the last, no chunk is late.
So a rule that keeps the slot in one mixes frames in the other, unless it decodes them.

**What was built.** Where the encoders' counts differ, sequence numbers keep the copy whenever all its chunks come, and mix nothing. Waiting for a second version settles the case in which no chunk is late.
For each pair of twins the store follows the one that takes fewer faults, and keeps no copy if they take as many.
Refusing every doubtful chunk ended the third case, and lost 13 of 13 slots in which nothing came late.

**Not built.** A decoder in the store. Frames of two encoders may also decode without an error.

**What to do.** Give each run of an encoder its own `User-Agent`, or let it count its fragments from its own start.

**Test.** `TestChunksThatMayBeEitherEncodersAreToldApart` is marked.
