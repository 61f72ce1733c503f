# Moving only forward behind a cache

## The problem

A packager answers only from a view that no region is ahead of. A cache undoes that: it gives the answer to later
requests too. To see how much, we put nginx in front with an ordinary one-second cache, and had 60 viewers poll it for
16 s while one followed another region. About 20,000 answers listed less than some viewer had already been shown
(19,126 to 21,566 in four runs). That case stays in `test/cache`, to show that the test can fail.

## Options

| | Origin requests for a polled manifest | Why not |
|---|---|---|
| `max-age` from what is left of the lease | Every poll | Our first build. A lease is under 2 s, and nginx keeps `max-age=1` for up to 2, so the arithmetic always gave `no-cache`. Polls are now simply `no-cache`. |
| An absolute expiry, holding requests once the lease is too short | One a slot, on paper | Not built. nginx's cache lock covers only entries that do not exist yet, so while an expired one is held every viewer goes to the origin. Its remedy, `proxy_cache_use_stale`, is the fault itself. |
| A period of the cache's clock in the key, and the period's end in the request | One a period | Chosen |

A new key for each period makes every entry a new one, so the lock works. The packager needs only how long the period
has left, so the two clocks need not agree. The cost is that the cache's clock must not step back.

## Where to cut the periods

The first configuration cut at even seconds, like the slots. Reading the store's code showed that to be the worst
choice: a lease ends 150 ms before its slot, so it would never reach the period's end, and every poll would wait for
the next slot. One-second periods would double the origin's load and still hold half the polls; we ran neither. The shipped cut is 0.3 s before
the slot's end: one request waits from there to the slot's arrival, and its answer serves the next 1.4 s at once.
nginx has no arithmetic to carry a digit, so there is one more cut every 10 s. Measured over ten slots with 100 viewers:
13 origin requests for each polled manifest, and one for each segment.

Without leases the same configuration is as safe, but each period's answer comes at its end
([leases.md](leases.md)).

## Blocking reloads

HLS expects caches to keep these, and for players it is safe: the answer to `_HLS_msn=N` lists N, and a player that has
seen N asks for more. We went through three rules.

1. Cacheable for a segment if the answer ends exactly at N. In the failover test the backup region's answer was past N, so
   nginx could not keep it, and let the waiting viewers through its lock one at a time, 500 ms apart: 10.0 s for the last of ten.
2. Cacheable for any slot of the window. Failover took 6.5 to 7.0 s, of which 6 s is the hold that HLS prescribes. But the
   audit had viewers ask for slots that they had passed, and 44 of 25,116 answers went back. The promise is to viewers, not
   only to well-behaved players.
3. Now nginx gives them periods, like polls. We had feared an origin request for each period, but players all ask just after
   the slot before, so they fall in one. For other caches the answer has `max-age=1`, and only if the lease covers that.

## Failing over

- nginx retries a failed server every 10 s, and one success clears its failures. A cut-off packager still serves cached
  segments, so it would keep coming back and cost viewers two segments each time. So once a request has waited in vain,
  later ones fail after 0.5 s until the stores are heard. Long after a cut, the longest wait is 2.5 s, a slot and one
  turn of nginx's lock (four runs; 4.5 s in a fifth, of an earlier build).
- Shedding rewinds also answers 503, and nginx counts those. If every server were marked down it would refuse live
  viewers too, so the last one has `max_fails=0`.
- Two tiers of the first configuration were unsafe, since the inner replaced the outer's period. We saw it while writing
  the manual. Such a request now bypasses the inner cache, which also keeps a viewer's made-up period from holding the lock.

## A slot that is listed and cannot be read

The partial-partition drill found a region that reached one site only. It could list, through the relayed question,
but that site had missed the frames, so the segment answered 503 for as long as the cut lasted. Another region's packager
could have supplied it, but nothing says that one is in reach, whereas a region that lists always reaches a store. A
store that answers "not here" is now asked to relay a peer's copy. The first such read costs up to two hedges of 250 ms; the
failed routes are then tried last for 5 s.
