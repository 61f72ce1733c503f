# Planning a change of bitrate rewrote a filtered output's slate tags

**Found by** a model-run test of clients and connectors. `X-TRACKS` lost two names, ten minutes before the change.

**Cause.** A track that the filter never passes was named in the tag, and one that it passes at times was not. A change to come turns the one into the other.

**Fix.** Both are absent from the rows that an output's manifests are made from.

**Cost.** None.

**Test.** `TestAChangeToComeAltersNoSlateTagOfAFilteredOutput`
