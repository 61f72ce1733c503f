# A slot is lost at a site whose encoder turns to another store within it

**Found by** a model, in listing what [the fix for slots that are passed on](confirmed-subtitles-and-passed-slots-lost.md) leaves. It was also run on real processes.

**How it shows.** During a move an encoder sends the start of a slot to the old store, and the rest to the new one. Both answer 200, and the site has no copy. If no other site has one, the slot is a gap.

**Cause.** A store passes on only whole slots. Each half is synced, but at a store that never sees the other.

**What was built.** Remnants for slots that are passed on. They keep a slot through a restart of either store, and do not bring two stores' halves together.

**What failed.** Fetching remnants, which was built and not merged. When a request began within a slot that had no copy at its store, that store asked the site's others for their remnants of it.
It joined them only if they had the request's host, `User-Agent` and init segment. It did not cover subtitles, or halves that come out of order.

On real processes one site was sent pictures, with each slot in two requests. Each row was run twice with and twice without the change, and had the same result both times. Every request got 200.

| The slot's second half comes from | Without | With |
|---|---|---|
| The same encoder, at the new store | Gap | Whole |
| The same encoder, at the old store after it began at the new | Gap | Whole |
| Another encoder with its own `User-Agent`, at the new store | Gap | Gap |
| Another encoder with the same host, `User-Agent` and init segment, at the new store | Gap | Published with frames of both; 25 of its 50 pictures decode as neither's |

In one run with the old store on `794e05a`, all four were gaps and the other slots were whole.

**Why no rule does better.** The first and last rows send the same requests at the same times, but for the samples' bytes. A turn to another store always takes a new connection, so that says nothing either.
Whatever joins the first also joins the last, whichever store does the joining, and turns a gap into a wrong segment. [Sequence numbers have failed](waiting-chunks-mixed-or-lost.md) at the same task.
Only a name for each run of an encoder would tell them apart, and a store cannot know that a `User-Agent` is one.

A single store already takes that risk: with both halves sent to it, the last row's segment was published with and without the change. See [what stays](restarted-encoder-frames-mixed.md) of that bug.

**Closed by** [runs](../runs.md). A store hands a named run's partial uploads, init segment, timing and filler to the store that the plan gives the slot.

**The limit that stays.** Uploads that name no run never join across stores, for the reason above. Each store answers that the slot is "short so far".

**A second reading,** made by a model that did not write the proof. The limit holds for uploads that name no run: the table's first and last rows are twins, and each store answers that the slot is short.
A handover was given up after four segments, or at its sender's restart, which was no such limit. The frames are on the sender's disk under their run's name, so a sender that restarts could repeat it.
On real processes, a run that changed stores at every request, two to a part, lost nothing. Other orders [could lose programme](filler-unknown-at-the-other-store.md).

**The outbox** closed that case. A handover with a partial upload is synced to a file before the encoder is answered, and repeated until it is taken, is refused for good, or is older than `retention`.
That costs a second sync for each request that ends within another store's slot. Rebuilding handovers from partial uploads would save it, but those hold neither the init segment nor, for subtitles, the run.
A handover that has waited may be older than the receiver's init segment, so one with a partial upload replaces none.

**Tests.** `TestAnEncoderMayTurnToItsNewStoreWithinASlot`, `TestTwoStoresNeverJoinTwoEncodersHalves`, `TestASlotIsWholeIfOneRunSentAllOfItAndIsNeverMixed`, `TestAHandoverIsRepeatedAfterItsSendersRestart`, `TestAHandoverWaitsUntilItIsTakenRefusedOrExpired`, `TestAHandoverThatHasWaitedDoesNotBringBackAnOldInitSegment`, and on real sockets `TestARunTurnsToItsNewStoreWithinASlot`.
