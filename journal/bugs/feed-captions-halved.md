# A track at half a feed's rate lost half of its closed captions

**Found by** a model-run test of real feeds. At 29.97 from 59.94, one of the two CEA-608 fields was missing altogether, though the manifests declared it.

**Cause.** ffmpeg 5.1's `fps` filter drops a picture together with its captions.

**Fix.** The encoder takes the captions out of the feed's pictures itself, and puts them into each track's frames by the time shown. That is the same with every ffmpeg.
The first version turned ffmpeg's own captions off, and a second test found that this lost MPEG-2's older SCTE 20 form. ffmpeg's are now replaced only in a feed that has A/53.

**Cost.** One more pass over each picture's bytes, not measured.

**Tests.** `TestEveryCaptionReachesATrackOfEitherRateOnceAndInOrder`, which reads them back with ffmpeg's decoder, and `TestCaptionsInTheFormOfSCTE20AreKept`.
