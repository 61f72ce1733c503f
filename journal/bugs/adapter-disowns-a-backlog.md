# After a cut of over 30 segments, the link's return turned slots that the encoders kept into gaps

**Found by** a model-run test that dropped all packets between the encoders and their stores. Cuts of 62 to 114 s lost media in 12 of 20 tries, and shorter ones in none of 33.

**Cause.** The ingest adapter kept quiet for only 30 segments after an encoder's own statement. An upload that got through before the next one made it speak for that encoder, and it owed nothing of the backlog.

**Fix.** It keeps quiet for as long as the store [waits for such an encoder](cut-off-encoders-given-up.md).

**Cost.** If another make of encoder takes over from Lockstep's on a running channel, the adapter speaks for it only after three minutes. Until then a track that trails past the deadline is not waited for.

**Test.** `TestTheAdapterDoesNotSpeakForAnEncoderThatWasCutOff` fails without the fix. On real processes, four cuts of 62 to 75 s left no gap on any of eight channels.
