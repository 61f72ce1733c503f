# While every disk was full, stores threw away an outside encoder's copies that they had in memory

**Found by** a model-run test on real processes, with parts and the ffmpeg script at each site. Another program filled the file system of all three stores for 46 s.

**How it showed.** 83 of that channel's parts became gaps. Lockstep's own encoders sent theirs again, and lost none.

**Cause.** A [loan](full-stores-agree-on-gaps.md) was kept beyond three segments only if another site said that it lacked the slot. No site said so, and ffmpeg never sends a slot again.

**Fix.** An outside encoder's loan is kept until some site has the slot on its disk, for `wait_for_site` at most. The same test then had no gap in one run, and in another lost one part just as room returned.
An upload that was under way when the votes log was reopened had been lent to the old core. It now goes to the new one.

**Cost.** Up to 384 MiB of memory. Each such upload is refused, since [a loan cannot outlast a restart](late-copy-confirmed-from-memory.md).

**Tests.** `TestAnOutsideEncodersCopiesOutlastALongShortageOfRoom` and `TestAnUploadThatSpansTheReopeningOfTheVotesLogIsLent`.
