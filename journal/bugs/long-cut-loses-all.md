# Encoders that were cut off for over three minutes lost the whole outage, and not only what they had dropped

**Found by** a model, in [the fix for shorter cuts](cut-off-encoders-given-up.md). On real processes, with all three links holding their bytes for 220 s, 108 of 110 slots were gaps on each of two channels.

**Cause.** The store waited for an encoder, and not for each slot. After three minutes it gave up all of them, though the encoder still had the last three minutes, or more with a longer `keep`.
The ingest adapter also [spoke for that encoder](adapter-disowns-a-backlog.md) from then on, if an upload came back before a statement.

**Fix.** While an encoder has not hung up, its store gives up a slot that no site has only once that slot is older than the encoder's `keep` (`store/cutoff.go`).
After any silence, the adapter stays quiet until uploads have come for 12 s with no statement.

**Not chosen.** A longer fixed wait, which only moves the loss.

**Cost.** If two or three sites' encoders vanish without a word and no other is on time, their gaps or the slate stay `keep` behind live. They used to be live after three minutes.
Live goes on when any encoder is back. The archives and `start=` playlists across the outage wait until its slots are older than `keep`, or [for `wait_for_site` from that return](vanished-encoders-hold-the-archive.md) if that ends sooner.
Neither ends in the first three minutes of silence, unless the store restarts. Another make of encoder that takes over after a silence is spoken for 12 s later.

**What stays.** [A cut that closes the connections](closed-cut-taken-for-death.md) leaves gaps, and late copies.

**Since replaced** by [one key for silence](../silent-encoders.md), under which no store reads an encoder's connections.

**Tests now.** `TestALongSilenceLosesOnlyTheSlotsThatHaveHadTheirWait` and `TestTheAdapterDoesNotSpeakForAnEncoderThatWasCutOff`.
