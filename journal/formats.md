# Formats that can grow, a digest that resists collisions, and init segments by name

## The problem

Three faults of the first formats had one cure, so they were changed together, before anything else.

- Fields were positional and had no length. An unknown kind dropped the whole envelope, and one new bit had had to hide in
  bit 32 of a size. Every new field would have meant stopping the cluster.
- XXH3-128 was the only evidence that two sites held the same bytes. A review made two stores serve different bodies under
  one name, with 16 chosen bytes.
- A track had one init segment for life, decided by a ballot of its own as slot -1. A new date in an encoder's init turned
  a channel into gaps for good, and a ballot that stuck did the same.

## Frames

Each message and record is a kind, a length and fields. A reader skips unknown kinds, and whatever follows the fields that
it knows. A record's kind has 64 added, so one file may hold both versions. That was needed, and not only convenient: a
checkpoint moves entries into its ledger without decoding them.

Protocol buffers would have given the same. We kept the codec because one function describes a layout in both directions,
and version 1 has to be read by it anyway.

## Digest and checksum

| Option | For | Against |
|---|---|---|
| SHA-256 alone | One hash | Every read on every hop pays 0.66 ms a megabyte, against 0.04 |
| **A digest for identity, and XXH3-128 as a checksum** | Only the store that ingests a copy hashes it. Version 1's digest *is* the checksum, so old outcomes and `ETag`s need no migration. | 41 more bytes in an outcome, with its init |

SHA-256 came first, and gave way to BLAKE3 at a quarter of the cost ([store-cost.md](store-cost.md)). The digest is cut to 160 bits, and its first byte names the algorithm. An archive index has the lowest version that can
express its rows, so a region that refills old spans writes the bytes that the first release did.

One use was overlooked. Clients asked a store for `?digest=` with a segment's `ETag`, which had been the same thing. Two
reproductions failed in their set-up, and the store now takes a checksum there too.

## Init segments

An outcome names its init segment, so inits need no agreement. The one rule is that a store takes a copy only together with
its init. Asking for the init before the fetch would have cost a round trip, and a peer that never answered would not have
counted as failing. So both are asked for at once, and bytes that come without their init are a failed fetch.

`init.mp4` must still have one body for ever. We weighed three meanings:

| `init.mp4` is | Against |
|---|---|
| Decided by the old ballot, without gating media | Manifests would wait for that ballot, which is the old fault in a milder form |
| The first init, and manifests use that name for it | A manifest would need every earlier slot to be decided, so live would wait for a backlog |
| **That of the track's first media, and manifests always name the digest** | Manifests of a simple ladder change in one line |

A packager finds it from the rows above the stores' floor. The floor carries the set of tracks that have had no media yet,
so a channel whose first hours were gaps does not have to wait for its archive.

## A wrong answer that this made possible

A store remembers its encoder's last init across a restart. While inits could not change that was safe. The simulator then
restored an old disk under an encoder that had changed its settings, and new media was listed under the old init. A store
now trusts that memory only once it knows that its disk is current.
