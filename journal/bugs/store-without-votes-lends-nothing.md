# A slot that only one encoder has becomes a gap while its store cannot write its votes (open)

**Found by** a model-run test of [lending from memory](full-stores-agree-on-gaps.md), in one run on real processes.

**How it shows.** Another program took every byte of one store's file system, and the other two sites lost the same 300 ms of input every 5 s. For 14 s the store lent its copies, and there was no gap.
Then its votes log needed a new file, and it stopped voting. Every later loss became a gap. A disk that the store fills by itself keeps room for votes, and is not affected.

**Cause.** A store whose votes log cannot be written refuses uploads and sends nothing, so the others take it to be down. A loan binds nothing and needs no write, but it is told in the same envelopes as votes.

**Not built.** The host could keep a store that has failed a write alive for taking uploads and lending alone. Its envelopes must then carry no stamp that its disk lacks.
A file that reserves room for votes would cover less, since the other program may take that room too.

**What to do.** Give each store a file system of its own. Lockstep's encoders send such a slot as a [late copy](../late-copies.md) if the store is back within their `keep`.

**Test.** `TestAStoreThatCannotWriteItsVotesStillLends` is marked.
