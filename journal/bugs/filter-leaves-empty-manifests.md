# An output whose filter left nothing for now served a master with no variants, and empty Periods

**Found by** a model-run test of clients and connectors, as a lead.

**Cause.** A manifest was refused only if the filter left every track out for good. A track that a later bitrate lets through counted as present.

**Fix.** An MPD leaves out each Period with no sound or pictures, as it does one that is taken down. An MPD with no Period left, or a master with no variant, answers 404. This holds for slots of gate version 4.

**Cost.** None.

**Test.** `TestAnOutputServesNoManifestOrPeriodWithNothingToPlay`, which fails without the fix.
