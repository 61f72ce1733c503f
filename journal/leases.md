# The question alone, or with leases

## The problem

Asking the stores after every request keeps viewers moving forward, but costs each request a round trip to the second
nearest site. A lease removes that, at the price of trusting clocks to run at about the same rate, and of a store that
has promised not to vote. [freshness-rule.md](freshness-rule.md) has the rule; this is whether the lease earns its keep.

## Measured

`go run ./bench/origin -length 4s leases`, on a quiet 32-vCPU AMD EPYC. 400 channels; the packager is 10, 45 and 80 ms
from the sites; 6,000 viewers, Zipf over channels, each poll every 2 s. Every answer is checked against the newest that
any viewer had been shown. Medians (ranges) of three rounds.

| | Wait, p50 ms | p90 | p99 | Questions a second | Origin requests for a playlist and slot | Cores of all stores |
|---|---|---|---|---|---|---|
| Leases | 0.19 | 13 (12-17) | 74 (66-83) | 567 (532-570) | 4.8 | 1.26 (1.10-1.26) |
| Question alone | 52 | 65 | 77 (73-81) | 1,800 (1,800-1,804) | 4.8 | 1.76 (1.50-2.06) |
| Leases, behind nginx | 0.29 | 500 | 501 | 465 (458-488) | 1.09 (0.98-1.09) | 1.16 (1.14-1.42) |
| Question alone, behind nginx | 1,500 (1,040-1,500) | 2,001 | 2,031 | 799 (785-994) | 1.00 (0.97-1.16) | 1.35 (1.23-1.65) |

Leases ship. `experiments/packager -no-leases` runs the loser.

- Direct, they take the round trip from most requests but not from the tail: a lease ends before its slot does, and
  until the next slot is listed every request asks.
- We expected leases to be what lets a cache absorb polls. They are not: the origin's load is the same either way, since
  the [periods](caches.md) do that. What they save is the wait. With no lease, nothing can vouch for a period until it
  has ended.
- Behind nginx the tail is worse than direct. The 500 ms is nginx's own: that is how often it wakes a request that waits
  for another's answer.
- Questions are batched, at most one for a channel every 20 ms, so the question alone stays affordable as viewers grow.
  It is a safe fallback, and is what a packager does whenever a store grants no lease.

## A second reading

Another model read the changes that renew leases once in a slot, and through one owner, and found no fault. They change only when a question is asked, and of whom. A manifest is still served only if `FreshUntil` covers its request, and that grows only by the stores' answers or an owner's word for an edge that the proxy has.
