# A signalled splice was taken for a loss if the picture before it exactly filled its last packet

**Found by** the model that had the encoder [read such signals](feed-descriptor-makes-gaps.md), and shown in a unit test. It needed a picture that states no length, and then befell one splice in 184.
Every site lost the slots up to the next keyframe. A counter that restarts with no signal had the same gap.

**Cause.** Only a length, stuffing, a `splice_countdown` of zero or an end-of-sequence code showed that the picture had ended. Without them, the splicer may have cut it short.
The next unit's timestamps show only that no whole picture is missing, and any byte but zero can end a slice.

**Fix.** The demuxer stops at such a packet and asks. It then goes on as after a stuffed packet, or as after a loss, so nothing else in the encoder has a new case. A replay from disk asks again.

HEVC is read to its last block by `media/hevc`, which here allows padding after a slice. MPEG-2 and H.264 are decoded twice, each time only the keyframe and the picture, since the pictures between do not change how it is parsed.
The first decoding conceals damage. The second conceals nothing, and has ones after the picture. A whole picture is the same both ways.

| Tried | Result |
|---|---|
| Leaving it to ffmpeg's checks for damage | It missed one of 216 cuts by one to six packets, in H.264 with four slices. |
| Zeros and ones, with concealment both times | It failed. In H.264 it missed all 6 cuts between CABAC slices, and 6 of 18 longer cuts, where both ways break down at the same block. In MPEG-2 it refused whole pictures. |
| The same, with concealment only once | It told all of those apart. Chosen. |
| Decoding the whole group | The answers were the same as with two pictures, and the wait grows with the group. |
| `-flags2 chunks` alone, so that an unfinished picture is withheld | It missed cuts until the decoder's reordering buffer had filled. |
| Checking inside each run, as HEVC's damage is | Not built. A failure there kills ffmpeg with the frames that it holds, which would cost slots that are made today. |

ffmpeg conceals nothing in H.264's field pictures. The first answer was to look for an unwritten last block, as zeros. ffmpeg 9 reuses a grey buffer after a keyframe that is no IDR, so two cuts passed, and counting grey as unwritten refused whole grey pictures.
Now the frame is given twice, and the second decoding has `-flags2 chunks`, with which ffmpeg refuses a frame that follows an unfinished one. No encoder at hand makes field pictures, so this was tried on frames with concealment off both times.
It found every cut but those in IDR frames, for which ffmpeg makes an exception, and which concealment covers.

HEVC with an extension goes to ffmpeg too, which conceals nothing there either. Its last block must not be all zeros, which is no colour in YCbCr. That was tried on plain streams that were relabelled, since x265 writes no extension.

**Measured.** Each of 30 pictures in eleven encodings was tried whole, cut by 1 to 10 bytes, cut by up to six packets, and cut before its last slice, with ffmpeg 5.1 and 9.0.
No whole picture was refused, and no cut passed that changed a sample. A cut of the last few bytes can pass, when those only say that the slice ends.
That rests on the trial and is no proof: a motion vector of the last block could differ and not show against the keyframe.

**Cost.** The feed waits for two short ffmpeg runs, outside the encoder's lock. At 1080p that took 0.11 to 0.13 s for MPEG-2, and 0.22 to 0.26 s for H.264 with a keyframe of 470 kB. A feed has one such check at a time, and at most one in 20 pictures. That is counted in pictures, so that sites agree. Further ones are losses.

**Tests.** `TestAWholePictureIsToldFromOneThatIsCutShort` is that trial with `-splice-step 1`. `TestASpliceCostsASlotOnlyIfThePictureBeforeItIsCut` has three sites, live and from disk.
`TestASpliceAfterAFullPacketIsALossOnlyIfThePictureIsCut` replaces the marked test, whose picture was not one that decodes.
