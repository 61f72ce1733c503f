# One missing picture cost a copied track its segment, or all later ones

**Found by** the author of copied tracks.

**Cause.** A segment is complete only with exactly its grid's frames, and a coded picture cannot be repeated without encoding.
A sender that counts pictures between keyframes, as `-g` does, was then also out of step with the slots until it reconnected.

| Option | Why not, or why |
|---|---|
| The picture before lasts twice as long | Ingest, cuts, encryption and the judge all count frames, and it would need a format. It does nothing for keyframes that have moved. |
| A made-up picture that repeats the last | It must fit the sender's references and entropy coding, in two codecs. |
| **Encode that segment** | Chosen. To a store it is a segment with all its frames and another init segment. It is made of less of the feed, and so ranks below a whole copy. |

**Fix.** On a channel that conceals, a copied segment is uploaded only once it is whole. If it cannot be, a run of its own encodes it from the feed's past, and repeats its parameter sets for players that keep one init segment.
That is done for 12 s and four segments after a missing picture, so a sender with the wrong keyframe interval still gets gaps and advice. The work is not booked.

An encoder also names any keyframe that comes one segment after another, while none starts a slot. On two sites' word the voters step the anchor to it, as they do for drift. No message changes. The step skips as many pictures as the sender did, up to half a segment.

**Measured.** RTMP pushes of 26 s to a cluster that lost a site half way, in one run. ffmpeg read every picture's number. Each sender's last segment is [another matter](copied-track-loses-its-last-segment.md).

| The sender | Gaps | Pictures sent and not shown |
|---|---|---|
| Skips 1 in 100 | 0 | 0, also in a clip |
| Skips 1 in 170, and the channel is protected | 0 | 0 in a clip, and each segment decrypts to 60 pictures |
| Skips 1 in 100, and 26 at once, beside an encoded track | 0 | 0 |
| Skips one, with `-g 60` | 0 | 1, at the step |

No browser has played such a track.

**Tests.** `TestAMissingPictureCostsACopiedTrackNoSlot` and `TestACopiedTrackComesBackAfterItsKeyframesMove`.
