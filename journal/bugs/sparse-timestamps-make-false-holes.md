# A turn from video to film was taken for losses if few pictures had timestamps

**Found by** a model, in reading what [an earlier fix](feed-fields-counted-as-frames.md) left, and shown in a test. It was not run on real processes.

**How it shows.** A feed stamps only one picture in four or more, and turns from video to film with pulldown. For 16 timestamps, every site takes the longer steps for losses, so those slots are gaps.

**Cause.** Repeated fields are not counted, and those of four pictures add up to a whole frame.

**Fix.** Each codec's flags for pulldown are read. A step over several frames is no hole if the fields that they repeat account for it.
A reordered picture lengthens a later step than its own, so a repeat that one step does not show is carried to the next.

**Not chosen.** Counting repeats in every step. The rule stays as it was for a feed that stamps every picture, and for steady film.

**Cost.** While such a feed turns to film, a lost picture could pass if pictures that repeat as much time are waiting to be shown. The packets' counter and the decoder are then left to find it.

**Tests.** `TestATurnToFilmIsNoHoleHoweverFewPicturesAreStamped` also loses each picture near the turn. It is of MPEG-2. `TestEachPictureOfAUnitHasItsNumberAndItsRepeats` reads all three codecs.
