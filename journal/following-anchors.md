# How the encoder follows anchors and the active input

## Problem

In a model-run trial, a head end's restart stopped all three sites for 64 s, until an offset was edited, and a healthy backup feed could not be used.
The voters now decide anchors and the active input. But their decision comes after the frames that it is about: some tenths of a second after a jump, and over a second
after the primary's last picture. An ffmpeg can start only at a keyframe, so an encoder that began when it was told would lose a further slot or two.

## Options

| Option | Verdict |
|---|---|
| Encode both inputs always, and upload one | Not built. It doubles the encoders' cores, and does nothing for a jump, since the anchor says where the keyframes go. |
| Start at the first keyframe after the decision | Not built. A decision after 1.2 s and a group of 2 s can cost three slots, and two are allowed. |
| Keep a history of every feed, and let any run start anywhere in it | Not built. Each check for loss would have to be replayable from any point. |
| **A delay line** (`transcoder/kept.go`) | Chosen. A feed that has nothing to make is checked 12 s late, and catches up when it is given slots. The checks and the runs see one stream in order, as they always did. |

Only the clock and the signs of life are taken before the delay line. The same line lets a new `input` or `program` be read beside the old one, so that change needs no gap.

## Results

`test/inputs` has real ffmpeg at three sites, 2 s segments, and a keyframe every 0.92 s.

| Fault | Slots lost | Pictures skipped or repeated |
|---|---|---|
| A jump of seconds or hours, either way, also with a site down | 1, or 2 if the next keyframe is in the next slot | 0 |
| The primary dies. The backup is MPEG-2 of another size, and 130 ms later | 0; 1 before the other input filled | 3 |
| The primary returns; a pin; a new `input` | 0 | 3 |
| A correction of drift | 0 | 12 or 13 |

## What went wrong on the way

- An empty reply was at first taken for a store of the old release, for which the plan's offset stands in. A new store that has yet to learn the channel replies
  the same, and the plan's offset may be hours stale. Stores now state their version in the reply's header.
- A backup that was removed from the plan while on air lost a slot: the voters saw it fall silent, and dated their switch before the encoder's own handover.
  A site with no backup now ignores switches.
- A site whose feed had stopped applied each later correction of drift to its last picture, and stated a time that was 7 s off after 13 minutes at 2%.
- The first test of drift ran the head end 12% fast, and nothing was corrected in 40 s. Voters follow a feed's clock by at most 2.5%. The test now starts near the limit.
- The rule that an old offset does not go over old ground was deleted as needless, and four tests showed that it is not: until the version gate opens, the plan's offsets are the anchors.

## Lip sync

A tester once saw sound 35 ms early. That run was not kept, but one cause of about that size was found. An offset that puts pictures between two frames shows them
up to 32 ms late at 25 Hz, while the sound stayed where it was. The sound is now delayed by a fixed 25 ms where pictures are over 18 ms late. The exact amount was not used, since it
depends on the keyframe at which a site's run starts, and [sites' sound must be in phase](bugs/sound-dips-between-sites.md).

## Filling from the other input

A switch starts at the segment after the primary's last picture, so at first the slot in which it died was lost. Now the other input makes every slot of which the active one has
made no track at that site (`transcoder/fill.go`), and stores rank those copies last. A site may so encode its backup for hours while its primary is cut, which costs it no more than the primary did.
