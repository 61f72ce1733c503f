# Which slots are owed, and who holds each

## Problem

A store frees a copy by one rule, `Freeable`, and the vote was never wrong. Yet tests on real processes lost listed segments with no fault at all: by draining, by tidying a move, and by replacing a region.
Six guards and tools each worked out for themselves what must exist and where it was, from the plan, the live voters or the catalog's reach. Each had a weaker rule than the stores.

## Options

| Option | Why not, or why |
|---|---|
| Make the catalog's reach exact | It is one time for all of a region's channels, and never falls. If it stopped at each hole, one lost segment would hold up every channel. It still could not show a region that has since come to want more. |
| Log what each archive has of each channel | That is an entry for each channel and minute, and the log would still say so after a restore. |
| Have stores ignore the log, and keep what they cannot prove | The bytes would survive, but nobody serves or records a channel that has left a store's share. |
| **Ask the stores** | They already hear every region's verified report for each channel, and they know what is on their own disks. |

Each store's status has a *statement* for each channel: what the archives are proved to have, which copies it may not free, and which slots are still owed.
Package `protocol/holdings` has `Freeable` and three questions about the statements of a channel's stores.

| Question | Asked by |
|---|---|
| May the channel be taken from this store? | Archiving, deleting, tidying a move or an assignment, removing a store |
| Would a segment be in fewer than two places without this store? | `load` |
| Is a segment at this site alone? | `--can-stop` and `status` |

A silent store is taken to have whatever the others still owe of its slots, so a dead one can be removed once its time is archived. If no store answers, the change is refused.
The reach remains as a first check, through the same `Freeable`. It can refuse a change, and never shows one safe. It is also all that guards a store of `1de96a6f`, which makes no statement.

## Back to two sites

Guards alone would make a drain wait for the archives, and do nothing for stores that die one after another. So a store that takes a site's place copies all that is not archived.

| Option | Why not, or why |
|---|---|
| Holders push their copies to the new store | It needs a new message, and state at each holder for each successor and each of its restarts. |
| The new store copies only what its site held | A later loss of a whole site then needs a second rule, for slots that none of its stores voted on. |
| **The new store asks for the rows, and repairs them all** | It uses the messages and the paced repairs that exist, so older stores can answer it. A third of channels get one copy more than they need. |

## Tests

`TestNothingThatTheGuardsPermitLosesASegment` plays 30 random histories against the real API and catalog, with modelled stores and archives. They move, drain and mend stores, lose disks, and replace regions. With the rules of `1de96a6f` put back, which ignore the stores and count any two regions' reach, 4 of the 30 lose a segment.
`TestUnarchivedSegmentsStayAtTwoSitesAsEveryStoreIsReplaced` runs the real stores in the simulator. Without the copying, all four of its seeds fail.
