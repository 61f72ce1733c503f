# Ingest refuses what it would have to guess

## Problem

A store guessed three things that an upload does not say: whose frames it has, which init segment they go with, and which format a track is about to have.
Each guess had a twin that needed the other answer. They published two encoders' frames and the wrong init segment, and dropped frames after an answer of 200.
The last round had loosened four tests to fit them.

## Whose frames

A request carries on another's copy only if both name one run, if it repeats the copy's last whole frame, or if it starts at a sync sample and completes the copy. Any other gets 400.

| Option | Result |
|---|---|
| Only at a sync sample | A stream that breaks within a chunk and sends it again would lose its slot, and such streams air today. So a repeated frame counts too. Two encoders can make one frame alike, as in a still picture, so this is strong evidence and no proof. |
| Add an unnamed chunk to the copy as soon as it starts at a sync sample | Rejected on paper. A second encoder's few frames would then spoil the copy of one that goes on to send all of the slot. Unnamed chunks are spliced as two runs' are, which also deleted a path. |
| End the request at the refusal | ffmpeg does not reconnect. So the request goes on with its next slot, and the answer says what was refused. |

Deleted: trust by connection, by address and by order of arrival (`rivals.go`), by sequence number (`counts.go`), and the flaw for a join on trust.

## Which init segment

| Option | Result |
|---|---|
| Order a run's init segments by the media around them | The old rule (`init_use.go`). The order was lost in a restart, and a cut-off store had none. |
| Answer 412 whenever a store with a sibling has missed a slot | Right, but a plan names a former store for long. Every drop-out would end an encoder that sends its init segment once. |
| One store is the authority | It changes with the move, and an outgoing voter must work while its successor is down. Not built. |
| **After a break, ask every other store, and refuse unless all agree** | Chosen. No store replaces an init segment on another's word, so the last one is always among the answers, and no order is needed. |

It costs one request within the site after each break, and a 412 if a store that the plan names is down.
For unnamed uploads the store keeps each address's init segment. The running encoder keeps its own while it loses no frame. After a break it gets 412, where it used to be read under the other's.

The property test found two holes in the first build. It told the other stores only of an init segment that came alone, and a store trusted its own init segment for the first media however long that took.
3 of 8,000 seeds still failed after the first was mended, and none after the second.
The model was narrowed twice to leave out [the limit that stays](bugs/cut-off-store-keeps-an-old-init.md): the frames after a new init segment are not reordered, and no cut falls between an init segment and media that go to different stores.

## Which format

A track with parts, a slate or a planned blackout keeps the format that the presentation record has as published, until the plan declares another.
Deleted: `parts.go`, with its guesses at which format a segment would get, and the sites' announcements of their delays.

| Option | Result |
|---|---|
| Require `codec` and `layout` on such channels | It refuses cluster files that work, and a blackout can be added to any channel on air. |
| Hold encoders to the H.264 slate that has aired | The match would be off air until a declared change, which gives viewers the same step from slate to programme. |
| **Hold them to the first published media** | Chosen. The cost is that two sites no longer outvote a wrong encoder that was on air first. A declaration does. |

A feed's undeclared track took its colour from the pictures that opened the channel, so an HDR match was right in rehearsal and SDR after colour bars.
It was made BT.709 always, unless it was published in another colour. That also made SDR of an undeclared feed that opens in HDR, and [was undone](#a-second-reading).
Requiring `colour` would refuse every SDR channel's booking, and turning to HDR on air is a change that players cannot cross.

## Size

The product has 144 fewer lines: 782 deleted and 638 added. No timer was added. A question to another store waits as long as a handover already did.

## Tests

`TestEachCopyHasOneEncodersPicturesAndInitSegmentAndNoConfirmedSlotIsLost` runs 200 seeds, or as many as `-encoder-seeds` says. On `c35a30af`, 59 of the 200 fail.
Its stores are the adapter's test rig. Two real stores gave the expected 20 answers through a move, a new init segment and the death of one.
`TestAChunkThatMayBeEitherEncodersIsToldApartOrRefused` replaces the loosened tests, and allows one result and one set of refusals for each script.

## A second reading

A model that wrote none of this read it, and tried it on real processes.

| Finding | Outcome |
|---|---|
| Word of a new init segment was given up after four segments, so a longer cut left the wrong one on air for good. | [Fixed](bugs/cut-off-store-keeps-an-old-init.md). |
| Always BT.709 turned an HDR channel that was booked under `c35a30af` into SDR, with no word. It mended no HDR match that opens on bars. | Undone. The opening pictures count again, and the log and the input's status say when HDR is converted. |
| A feed's subtitles and cues got 202 from an overloaded store, which is a word to Lockstep's own encoder. | They get 200. |
| The table of takeovers had 11 orders of requests, and the tests that it replaced had more. | `TestNoOrderOfATakeoverMixesTwoEncoders` plays 14 others. None mixes two encoders. |
| The 412 while a former store is down was in no table of limits. | It is now. |

An HDR match that opens on SDR bars is a limit. Its twin is an SDR channel with the same bars. The first segment is due before the two differ, and players cannot cross a change of transfer function.
On a running cluster, such HLG and PQ feeds aired with no gap, stated BT.709 and no `VIDEO-RANGE`, and were named by `status --channel` at all three sites. The HLG feed's test colour came out within 2 of 255 of its calculated SDR value.
The limits for a shared name, a slate before any init segment and a segment's first part also hold, each by its twin.
The last two, and the colour, would go if formats had to be declared. That would refuse bookings that work today.

A channel was moved from a store of `c35a30af` to a new one, with one site fed. There was no gap in the 15 slots around the move for any of three encoders:
an ffmpeg stream, a named run that took turns between the stores, and an unnamed encoder that changed its address.

The same model read the changes to feeds' colours and sounds. A 5.1 stream that listed two languages was taken for dual mono, and lost its centre channel. It is now mixed down first.
Two commentaries played in dash.js and Shaka through a site's loss with no stall. Each player listed both, and fetched only the one that was chosen.
