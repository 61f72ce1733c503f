# An outside encoder's channel with no input stalled when the site's own, unrelated encoder hung

**Found by** a model-run test of the fix that has stores remember a cut-off encoder, which caused it. With one encoder hung and another site down, live stood still for three minutes.

**Cause.** A store that has not heard of a channel asks which encoder cuts it. `EncoderOf` names one for any channel, though outside encoders feed this one.

**Fix.** It asks only for a channel that the cluster's own encoders cut.

**Cost.** None.

**Since replaced** by [one key for silence](../silent-encoders.md), under which no store reads an encoder's connections.

**Tests now.** `TestAChannelThatIsAddedInASilenceWaitsOnlyIfItChoosesTo`.
