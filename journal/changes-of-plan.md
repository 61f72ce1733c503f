# Changes of plan: what a file may decide, and what it may not

Ends, moves and changes of tracks are now decided in another way: see [benches.md](benches.md).

## The problem

Each node believed its own cluster file. One packager that got a later `end` too late ended a match that was on air, and
sent 87 of 224 playlists back. A node that had refused a file took it at its next start, and stores that were added with
no `from` then decided slots a second time. A store that was added while a site was down took 4 of 6 channels off air.

Two things were missing, and they are kept apart. **Outcomes** make what is published single, whatever files the nodes
have. **Editions** only make the nodes agree on a file soon. No promise rests on the second.

## A channel's end

| Option | Against |
|---|---|
| A mark on the last slot's decree | In a higher ballot one leader chooses the decree, so one store that missed the file could end a match. And a store that has voted beyond the end may be bound to a mark that it must not vote for. |
| An "ended" decree on each track | Tracks could end at different slots. |
| **Two seals** | One more message kind. |

When two sites say that the end is due, each syncs a promise to vote on nothing from there. Two promises decide. A store
that is alone with an old end never seals, so it has nothing to take back. The seals are made a second early, so that
`EXT-X-ENDLIST` comes with the last segment. A store's answer to a packager's question says nothing from the slot at
which it may be sealing, or a viewer could see the end in one region and not in the next.

One seed of 300,000 never decided its end, and this is not mended. One site had sealed, the second then lost its disk, and at the third a late move lay beyond the end.
A sealed store admits nobody, since the claimant may have been the other seal. The third site could not seal, since neither of its stores held every slot from the end on.
Every segment was published, but no `EXT-X-ENDLIST`. A seal that two stores of a site make together, or one that a claimant inherits, would mend it. Both need the model first.

## Tracks and the slate

| Option | Against |
|---|---|
| Follow the file in force | A store with an old file announces a row that lacks a track, and nothing shows that it does. |
| Decide "absent" for each slot of each absent track | A full ballot for every slot, for ever, on the path of every row. A track that is added needs its whole past decided before the next row. |
| One decree for the range up to infinity | Leases, admission and freshness all ask for the highest slot that a store has voted on. |
| **Marks on one track's decree** | That track cannot be ended. |

The marks say how the slot differs from the channel's opening, so stored outcomes keep their meaning, and the change
costs no message. The other tracks' ledgers get an entry that is derived from them, which spares floors, rows and repair
any special case. What is given up: each slot is single, but a track's end is not one decision.

That was first taken to cost only a few slots. But a store that missed the file proposed its old ladder whenever it led a ballot. Among slots that
were open together, a track could come back after its end. An added track could also miss one slot, which every store then took for its end.
A scene in which one site misses the file gave a wrong ladder or slate in 71 of 200 seeds.

| Option | Against |
|---|---|
| Read a track as over from the first slot that lacks it | The live window would wait for the backlog. |
| A store never votes against the order of its own votes | Final for any files, but two stores can be bound to opposite turns, and then stall until the third returns. Not built. |
| Propose only what both voters' files say | Stalls while a site is down and another is behind. |
| **Propose what the newer file says** | Stores must know their edition's number. Three more bytes in a part. |

No ballot has a value before two sites have spoken, so one of them has the file. The scene then failed in none of 1,200 seeds. The slate is still decided so.

With two sites that lack the file, a track could still flicker among slots that were open together. Our first scene for that, with pauses and kills, showed nothing
in 400 seeds. It takes a partition, and drop-outs at the two, so that some slots have their matching offers and some have only the third site's copy. That failed in 17 of 300.
So a [bench](benches.md) now has a ladder, and a change of tracks is a successor with the same members.

| Option | Against |
|---|---|
| Keep the marks in the decree, and start the successor above the sealers' offers | One site that missed the file, and offered alone, would make the change late. |
| Agree as for an end, on both members' files | Stalls while a site is down and another is behind. |
| **Vote on no tracks at all: whoever counts the votes adds the bench's ladder to the outcome** | The outcome is no longer just the decree. |

The members stay, so their offers and promises stay good, and the successor need only start above two members' votes. A store that knows of a change votes on nothing from
there until it is decided, which is 3 s ahead as a rule. A ladder is two sets that only grow, of tracks that have started and that have ended, so none can come back.
The rules that bounded a slot's marks by its neighbours' are gone. The scene then failed in none of 300 seeds, and in 138 of them a track started or ended late, at one slot.
The model does not cover the lower start. `recover` takes changes of tracks from the file if outcomes show that the benches have lost them.

## Distrust

Only a distrusted site's own store applied the setting, by keeping none of its encoder's copies. The simulator had been told to see that every store could take
such a file, which hid this until another edit lengthened a distrust by accident. The first guess, that a full disk had kept the file from the store, was wrong.

| Option | Against |
|---|---|
| Name the maker in the value or its marks | Offers of the same bytes from two sites would no longer match. |
| Peers ignore the site's offers | It can still lead a ballot and vote for its own copy, which binds the one peer that is left. |
| Also promise it nothing | With two sites distrusted and the third down, nobody could lead even a gap. |
| **A part says whether its offer is the site's own, and whether its receiver is distrusted** | Three more bytes. |

The site hears that it is distrusted in the same message as the promise that it needs. Streams and stored copies need no maker: bytes count only once they are
fetched, by an offer's value. A scene failed in 137 of 200 seeds before, and in none of 1,200 after. With either half left out it fails within eight seeds.

The test with real processes failed on a busy machine for two reasons. It named the slot that its `drop` should hit before that command had started. And a site shunned itself
as its distrust began, which could pass over its copy of the slot before. That cost only the preference. The test now judges both edges while the site has the only copy.

`order` and `drain_from` need nothing like it. They choose between good copies, and the two sites that have the file choose without the third.

## Moves

Admission by both peers ([seats.md](seats.md)) stays for a dead or forgetful owner. A living one now hands over through
one peer, so a site may be down. The design had the old owner go on voting until both peers had synced the move, which
would put every move off for as long as a site is away. It votes on only until the handover ([stand-ins.md](stand-ins.md)).

A first guess was to let the old owner's word stand for good. It cannot: the new owner may forget, and be given the same
word again. It is bound to one claim's nonce. Peers put a claim off until 3 s before the move, so calling it off costs nothing.

The model then found two sets of voters with no handover at all: two peers admit two claimants in opposite orders, and
each claimant counts one admission that has since been withdrawn. Claims now have terms, as ballots have numbers.

## Editions

| Option for ordering files | Against |
|---|---|
| A serial number in the file | Files that are copied by hand would have to be edited twice, and existing ones have none. |
| When a node accepted it | A node that returns with an old file on its disk thinks itself ahead. |
| The digests that a node has had | Going back to an earlier file looks like being behind. |
| **A count of changes, adopted from peers** | Two changes that are made apart can tie. A seeded test found nodes left apart by that, so ties have an order. |

Nodes do not rewrite their own file: a slow one could put an old edition over a newer edit, and the others would take
that for an operator's wish. Agreement is on a digest of the plan without addresses, since drills give each site its own.
Whose acceptance counts is in [groups.md](groups.md#editions).

The main simulator hands files straight to the nodes, so editions got a story of their own, over days. It found that the count was not sound:

| Fault | Cure |
|---|---|
| A node that was given files which never came into force counted them. It then took later files for earlier ones, and never fetched them. A store could so have undone a change. | A file comes into force under a number that two sites have, and every node takes that number. |
| The same, through edits that leave the plan alone and so apply at once | They do not count against a later plan until two stores have had them. |
| A packager counted two acceptances that were then withdrawn, and followed a file that no store did. | Only stores count. No store uses a number twice. |
| A packager's own file stayed pending through later changes, so it never deleted again. | It drops the file, and says so. Stores were first made to do the same, but a peer may have counted on them. |

One fault outlasted those, about once in 2,500 seeds. An undo was given to two stores that had both missed the change. To them it was a mere edit, so they
dropped it when they fetched the change, and recordings were deleted by the change. A file that was taken back, byte for byte, was lost in the same way.
The kind is that the order in which a store *hears* of files decided between an operator's words.

| Option | Against |
|---|---|
| Delete nothing while any store holds another file | The undo is still lost, and the store that held it has dropped it. One stray file would stop all deleting. |
| Keep an edit whose number is above the fetched file's | A store that missed several changes has a low number for the latest word. |
| Never drop an operator's file on a fetch | Needs no clock, and is sound for three stores. But two stores of a group that was away would bring back an old plan. |
| **Keep it if it is later by its number, or by when it was given** | Uses clocks, for the store that missed the change altogether. |

The kept file is checked against the fetched one, and becomes pending, just as if the news had come in order. If that store's clock is behind by more than the time between the
two words, it drops the undo, and `status` says so. The other store then holds the undo as pending. The story has no wrong clocks at stores.
Its judge now also demands that the last file which two stores took is the one that all follow.

An undo was lost in one more way (seed 1700032149). Store a missed a file and the change after it, and was then given an undo of that change, as was c.
It heard that b still followed the earlier file, which has the undo's plan. `pursue` took that for the undo being in force, and lowered its number from 13 to 10, below the change's.
The two texts then tied, and a fetched b's, with its older `Given`. Nothing was left at a to show that its word was the later, so c held the undo as pending alone.
In that seed c stayed on the change, and nothing was deleted too soon. But the same steps by hand on `State`, with a change from 720 h to 24 h that b then took up, left a packager
that had missed the undo confirmed on 24 h. It would have deleted after the day's notice.
A unit test showed the same loss with no lowering, at a store that had missed two edits. So the cure is in `Use`: a store that fetches its own plan with an earlier `Given`
keeps the operator's word on top, as an edit. That goes by clocks: a store whose clock is ahead may keep its own text of a plan in place of a later one.

Four of 26,000 fresh seeds of the story failed with or without that cure. In 1830004587 and 1830005627, `pursue` lowered the stores' number (15 to 11, and 11 to 6)
to that of an earlier file with the same plan. A packager with a higher number then stayed on an old file, in the second seed one with a shorter retention.
It deleted nothing: no two sites followed its plan, so it was unconfirmed at each of its 74 and 125 turns. A store now keeps its own number on top, as an edit (`second`), and both seeds pass.

In 1820010279 and 1830006900 a packager deletes by the old file within 0.2 s of a longer retention coming into force. That is a confirmation already under way:
two stores had reported the old plan 0.6 s and 3.7 s before, and a report lasts 5 s. So deleting can go on for that long after a longer retention is in force.
The judge allows this after a file that it counted as in force. It had not counted these two, which it allowed only until the next was. The judge is unchanged, and both seeds still fail.

With `second`, three of 15,000 fresh seeds fail, and all three fail without it too. 1910002762 and 1910011604 also delete on reports that still last (0.8 s and 3.6 s old).
1910005293 was another fault, [since mended](bugs/changed-file-stays-pending.md). Two stores hold a file as pending, and `share` then raises the file in use to number 7, which a third store gave it.
The pending file's number is no longer above that, so it never comes into force. Both packagers stay unconfirmed and delete nothing.

Reading the code for that story showed that the day's notice for a shorter retention began by the host's clock, so one that was behind cut it short. It now begins at the later of that clock and the newest slot.
Editions were not restated in the model: the story runs the production code, and nine planted bugs are each found within 600 seeds.

## Results

Each fault was run again with real processes, on a loaded machine, once.

| Fault | Before | After |
|---|---|---|
| A later end reaches one packager too late | 87 of 224 playlists went back | 0 of 226 |
| Stores added with no `from`, then every node restarted | Channels halted | 0 of 8 halted; the new stores do not start |
| A store added while a site is down | 4 of 6 channels off air | 0 of 6 |
| Every store's disk is lost; `recover` | An ended match answered 503; `init.mp4` was replaced | 10 of 10 URLs have their bytes; `init.mp4` is unchanged |
| A packager misses a new channel and a longer retention | 404, and recordings deleted | 200, none deleted |
