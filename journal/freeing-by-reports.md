# Freeing by the archives' verified ranges

## Problem

A report used to be one number: the archive has everything below this slot. It passed over whatever the packager could not get, so [a store that alone had a copy freed it](bugs/copies-below-two-floors-unread.md).
And it spoke only for its own region, so a store [guessed the retention](bugs/unsure-store-frees-nothing.md) of one that was down.

## Decision

A report carries the ranges that the archive has verified, and [the catalog's](archive-catalog.md) terms for every region. Its old number now moves only the low watermark.
The options were weighed by argument, and only the chosen ones were built.

| Question | Chosen | Not chosen |
|---|---|---|
| In what units do terms travel? | Slots. A store needs no catalog code, and can go by saved terms for a channel that has left its plan | The catalog's times, which need the channel's timeline |
| What does a store keep below its low watermark? | A set of spans | Everything from its oldest copy on. One span that can never be made whole would then keep every later outcome in memory, at the store and at each owner |
| What does a lost span above the low watermark hold up? | The low watermark, until it is salvaged. A disk under pressure still gives up every later span that is verified | Going by the one number there too, which fills every disk for the sake of one lost segment |
| Which rows does an owner keep below its low watermark? | Those that some store has and its own archive has not verified | Going by the lowest store's low watermark, so that one stale store holds up every live manifest's Period |

**During an upgrade** there is no catalog, and reports have no terms. A store then needs enough archives both by its plan's retentions and by the one that each region last stated, which it has on disk.
A region that it has never heard is taken to keep for ever. A first version went by the stated retentions alone, and the old property test failed it: a region under notice stood in for one that was to keep longer.

**A store that no packager's plan names** gets no reports, and nobody can read its copies. It still frees on a peer's word, which stops at the first span that the peer keeps.

## What differs

Two archives that are both new now count at once. Before, stores waited for an operator, in case both were mount points whose disks were missing.
What they record is in two places all the same, and `status` says that their past is lost.
