# A store that restarted while its encoder was cut off took the encoder for dead

**Found by** a model-run record of clients' requests. With all three encoders cut off for 45 s, two stores restarted one at a time, and 20 of 22 slots were gaps. A channel that was added during a cut lost 7.

**Cause.** That an encoder had gone without hanging up was known only in memory, and only to the channels that it had spoken of. Any other channel said "no copy" after a few seconds.

**Fix.** The store keeps a list of the encoders that have fallen silent without hanging up, and writes it to its votes log when it changes. A channel that has heard nothing waits for the encoder that the cluster file gives it,
if that is on the list, as in [a long cut](long-cut-loses-all.md). The wait goes by each slot's age, so restarts do not prolong it.
Uploads may be back before statements, so for 12 s [the adapter's word](adapter-disowns-a-backlog.md) does not end it.

**What it left.** [A cut that begins while the store is down](closed-cut-taken-for-death.md) looks like a death.

**Cost.** A new kind of record, which older releases skip. If hung or cut-off encoders die after their stores have restarted, no store sees them hang up. Gaps then wait for their `keep`, unless another encoder is on time.

**Since replaced** by [one key for silence](../silent-encoders.md), under which no store reads an encoder's connections.

**Tests now.** `TestStoresThatRestartInASilenceBeginTheWaitAgain` and `TestUploadsThatComeBeforeProgressReportsDisownNothingAfterARestart`.
