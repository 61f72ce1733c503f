# A site with other sound, or with other pictures that were as bright, aired while the programme was blank

**Found by** a model's check of the manual's limits.

**Cause.** Whether a site had the others' programme was judged by eight mean brightnesses, and sound had no such measure. So a site with the wrong commentary was outvoted in every slot,
and yet won one in which the programme was silent. For the same reason, a site whose sound alone was another encoding was reported as bad input for as long as that lasted.

**Fix.** Evidence has an outline of 64 bytes. For pictures it is a random projection of the slot's mean picture at 16x9, and one of the change between the slot's halves. For sound it is the spectrum in 16 bands,
and the loudness of 32 stretches. Each track of sound has its own history, so wrong commentary does not count against a site's pictures. Three holes of the same kind went with it:

- A blank slot, in which all programmes are alike, cleared a site. It now says nothing.
- So did one slot that was alike by chance. It now takes three, or the same bytes.
- With another encoding at each site no two agreed, so none was ever found to have another programme. Two that are alike now count as agreeing.

**The bounds** were set on generated material and real encodings, so these figures are not from unseen material, and no camera's pictures were tried. There were eight programmes of pictures, in pairs that look much the same.
Ten of sound included one voice saying different things over one crowd. The encodings differed in codec, bit rate, size, frame rate, grain, levels, channels and gain, and were up to 40 ms apart.

| | Another encoding, taken for unlike | Another programme, taken for alike |
|---|---|---|
| Pictures, slots of 2 s | 0 of 160 | 10 of 1,400 |
| Pictures, 0.5 s | 6 of 640 | 9 of 5,600 |
| Sound, 2 s | 3 of 150 | 0 of 1,800 |
| Sound, 0.5 s | 1 of 600 | 1 of 7,200 |

**What failed.** With bands up to 6.4 kHz, MP2 at 64 kbit/s was often unlike its source. They now end at 4.4 kHz. The same words with and without a quiet crowd are alike, and are left so.

**Cost.** Encodings whose timestamps are much further apart may count as different programmes.

**Tests.** `TestASiteWithOtherSoundStaysOffAirInASilence`, which now states outlines, and the two after it. `TestPicturesAreAlikeOnlyInEncodingsOfOneProgramme` and `TestSoundIsAlikeOnlyInEncodingsOfOneProgramme` give the figures.
