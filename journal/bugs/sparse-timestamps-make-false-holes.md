# A turn from video to film is taken for losses if few pictures have timestamps (open)

**Found by** a model, in reading what [an earlier fix](feed-fields-counted-as-frames.md) left, and shown in a test. It was not run on real processes.

**How it shows.** A feed stamps only one picture in four or more, and turns from video to film with pulldown. For 16 timestamps, every site takes the longer steps for losses, so those slots are gaps.

**Cause.** Repeated fields are not counted, and those of four pictures add up to a whole frame.

**Not tried.** Counting them would mean reading each codec's flags for pulldown, and changing the rule for every feed that has any.

**Test.** `TestATurnToFilmIsNoHoleHoweverFewPicturesAreStamped` is marked, for up to four groups of pictures. It is strict if every second picture is stamped.
