# Archives that prove what they hold

**Problem.** An archive was its name and its newest index. Scripts that played an operator's year showed what that
costs: one folder under two names let stores free on one copy; a second cluster's objects answered under the first's URLs;
a mistyped retention began deleting in 0.7 s; a wiped archive never refilled its ended channels, or stopped at the first
object that no region had. `status` said OK each time.

## One claim, and nothing outlives it

A guard for each case would have been eight guards. Instead the archive holds a claim with a random id, and a packager's
whole knowledge of the archive belongs to one *stint* of that claim. When the claim is missing, differs, or the file names
another place, the stint ends and the next starts from nothing. A wipe, an unmount, a move and a rename are then one
code path. Refusing a move was the other option; but a node keeps the last file that it accepted, so a refused move could
never have been made at all.

The order matters: note how far each channel is, then read the claim, then report. One read so covers many channels. It is
made about once for four spans recorded, and at least once a span.

## Recording the present, filling the past

The chain used to be written strictly in order. That made the newest index a proof, but a wiped month's archive would have
recorded nothing new for two weeks, and one lost object stopped it for good. Now the recorder leaps to the stores' floor,
after noting in the archive from where holes may lie, and a filler moves that note up. Stores hear the lower of the two.

"An empty place counts once it is refilled or confirmed" then needs no state of its own. A new cluster leaps over nothing,
so it counts at once. A hole that nobody can fill is passed only on the word of an archive with a past. Two empty archives
cannot vouch for each other, since both may be unmounted.

What the tests found in the first version:

- The filler trusted listings. An object that existed with other bytes was so reported as archived. Above the stores' floor
  it now reads each object's head.
- A packager that has not yet noticed a wipe writes spans whose init segments it believes to be there. No listing shows
  that. The filler reads the newest 32 indexes first.
- Leaping into a run of gaps cut it into other indexes than the other regions had: 5 of 60 seeds of random faults. The
  recorder now takes the index before the floor from another region, or else leaps to the next media.
- The patrol began a new lap when it had reached the channel's end, which on air it never does: it only followed the newest
  spans. Every test of mending had used an ended channel.
- One deadline around an init segment's two writes made a slow archive fail them for ever.

## Checking at a fixed cost

The budget is one listing and one GET for a channel and minute. Reading indexes alone would take as long as the archive is
old, and says nothing of track objects. A listing shows 1,000 names, so listings find what is missing: seven cover 900 spans
of six tracks. The GETs sample indexes and compare them. Damaged media is found only when read, so a viewer's read mends it.

`go test ./internal/archive -run IdleArchive -v` counts, on a fake clock, with 24 channels and two regions:

| Packagers | GETs for a channel and span | Listings |
|---|---|---|
| 1 | 0.87 | 1.00 |
| 2 | 0.90 | 1.00 |
| 5 | 0.91 | 1.00 |

A review had counted 7 and 1.0 with one packager, and 10 and 4.3 with eight, with no checking at all. Seven of those GETs
asked whether an object was absent, which the conditional PUT answers anyway. The rest came from packagers that looked on; a
second home now asks the first, not the archive. Each packager still reads the claim once a span, so a region with fewer than
about three channels a packager goes over the budget. Retention adds a few listings an hour.

The price: a month's indexes take two months to read. A cheaper comparison needs a digest for each day, which would be a new
object that regions must agree on. We did not build it.

## Retention

The archive records the retention in force, so a packager that never saw the old value still waits its day. An archive from
before claims has no record. If it has deleted before, the file's value is trusted, since a day with no deleting could fill a
small disk. If it never has, the first deletion waits a day.

## Choosing among sources

Archive reads tried one source after another, with 5 s for each. They now use the race that reads from stores had
(`internal/base/hedge`), and try each region once before any twice. On a fake clock, with its own archive hung and a region of
eight packagers silent, every read took under 2 s. A folder's calls cannot be interrupted, so they are abandoned, up to 256.
