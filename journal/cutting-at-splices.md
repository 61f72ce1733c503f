# Cutting at splices

## The problem

No inserter could use a break. There was no keyframe at a splice, `CUE-OUT` was up to a segment early, and a break that was fired 20 s ahead was first listed 1 s after it began.
An MPD had its events in a Period that also held the programme, and inserters replace such a Period whole.

An output had to stay a pure function of the plan and the outcomes, with no new wait in the vote.

## A keyframe from ffmpeg

ffmpeg reads `-force_key_frames` once, and no filter can mark a picture for it later.

| Option | Result |
|---|---|
| `source`, which follows the feed's keyframes | Not built. It adds one for each of the feed's, and none where the feed has none. |
| Start a new run at the next slot | Not built. It needs a slot more of notice, and two ffmpegs encode at once. |
| Another ffmpeg takes over at the feed's next keyframe, as at a change of format | Chosen. It was there already. If the head end has put a keyframe at the splice, no notice is needed at all. |

It costs one more keyframe for each cue, where the takeover is. Splices on slots' boundaries start no ffmpeg.

**Found on the way.** The encoder kept only the first sync flag of each chunk. When frames came together, a keyframe among them was not marked, and 3 of the new test's 8 cases failed.

## Where a copy can be cut

Tracks are decided apart, so the lead's outcome cannot say whether the pictures have a keyframe. Reading the bytes would put a fetch before each manifest.
So ingest records the positions of a copy's closed keyframes in its `Value`. They are a function of the bytes, so equal copies stay equal. Recording only those near a known splice would have made them differ.

A store that knows of a splice gives a copy with no keyframe there a flaw, and the existing rule for flaws does the ranking.

## Numbering in HLS

DASH names segments by time, so an MPD simply lists each piece. HLS needs a media sequence number that every window agrees on.

| Option | Result |
|---|---|
| Add a segment, with a running count in the lead's outcome | Not built. Slots are decided side by side, and live ones first after an outage, so [neighbours can disagree](breaks-from-neighbours.md). A count that steps back renumbers a playlist. |
| Add a segment, and count in the packager | Not built. The count needs every slot since the channel began, and one old slot may stay undecided for `wait_for_site`. |
| Two segments in every slot, with a movable middle | Not built. Half of all segments would start with no keyframe. |
| Move the nearer boundary | Not built. Segments last at most 1.5 slots, but every slot is listed one slot late, which a gap would push past promise 5. |
| Move the next boundary back | Chosen. A slot's own row and its two neighbours settle everything. |

The price is a target duration of two slots, so players stay about twice as far behind.

## Listing a cut at once

At first a slot with a cut waited for the next, because its tail could join that only under the same map. That [broke promise 5](bugs/split-outputs-can-be-late.md), and ruled out parts.
Once the short segment is listed, its tail needs a home whatever comes next.

| Option | Result |
|---|---|
| Give the slot after a splice a shorter deadline | Not built. It adds a rule to the vote, and promise 4 leaves no room. |
| Make the tail a segment, and join the next two slots, at every change of map | Not built. Encoders that take turns would pass that debt on for ever, and no window could know of it. |
| Make the next slot suit the tail's map and key | Chosen. It is what a break's Period does already. |
| The second option, only where the format changes | Chosen for that case, since the slate would otherwise replace a whole slot. It looks back two slots, so a live playlist is two segments shorter than the cluster's window. |

Every media sequence number is now on time. The tail's pictures still come with the next slot, unless the channel has parts. Only a running count could list them sooner, since any two pieces that share a number wait for the later.
A segment has the key of the slot in which it starts, so a new key counts as a new format does. [What is left is an open bug](bugs/splice-shares-a-segment.md).

**With parts,** a cut must not depend on later parts, and a joined row does: one lost part makes it a gap. So playlists find cuts in the rows of parts, also in recordings, and the first part with a splice decides.

**Found in a player.** Sound was cut at its first frame after the splice, and so began just after its Period. dash.js then looks 0.3 s further on, and skipped a first piece that was shorter, with its pictures.
It did so at all four splices of two runs with parts. Sound is now cut before the frame that is playing. For the same reason a Period starts with the last of the renditions' keyframes, and not the first. A faster rendition's is then a frame before it, and dash.js and Shaka keep 0.1 s from before a Period.

## One Period for a break

A gap, another init segment or a new key starts a Period everywhere else. Inside a break, the packager makes each segment suit the first: it adds the parameter sets, and puts the slate in a gap. It also encrypted with the break's first key, which [leaked](bugs/break-keeps-its-first-key.md), so a new key now starts a Period.
A URL names that first slot, and is served only if both slots are in the same break, so it cannot be used to get the programme under an old key.

A Period's start must outlast the window. The bookmark that gives other outputs theirs is shared, and restarts at each gap. So these MPDs also read older rows, back to the bookmark's Period or a five-minute mark.
Those are all decided, even after an outage. A break needs its first row too. It reads back one row at a time, and stops where publishing last resumed with a short window. Stopping at each paused slot would have given the break a Period for every one.

## Announcing

A slot's outcome repeats up to four coming breaks, in entries that `cue.Unpack` leaves out. The vote never reads them, so a cancel works as before. Only the newest slot's are listed, at a live playlist's end.
An interstitial's playout limit is added with its end, because an attribute can never change and a break can return early.

## A second reading

A model read live manifests in three regions, and then recordings in two after the stores' retention had passed. The channels had dealt epochs, rotating keys, and ffmpeg's own keyframes.
They met an early return, a cancel, a break of 0.9 s, a blackout across two breaks and an outage of two sites. No entry, Period or body changed, and no piece passed a blackout or a takedown.

**Fixed.** On a channel that starts at its epoch, `cut/0.m4s` was answered with one byte. It had the same key in the cache as the note of whether its slot is blacked out.

**Found, and since fixed.** These outputs [could be later than promise 5 allows](bugs/split-outputs-can-be-late.md).

A later reading, of cuts that are listed at once, found three more faults. All are fixed.

- **Every key opened a slot past its rotation,** with or without a break, since any name that joined two slots was served. Such a name now has the slate for a slot with another key.
- **A slate was not flagged** in the second slot after a splice, if the first had another format and the second was lost or changed format again.
- **hls.js [could skip an interstitial](bugs/hlsjs-skips-an-interstitial.md).**

The test of promise 5 had come to ask only for the short segment. It asks for the pictures after the splice again, and is marked.
