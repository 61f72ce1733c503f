# A track that trails by more than 2.5 segments from its very start loses its first slots (open)

A model-run test sent pictures 14 s after their sound, and the first four slots were gaps.

**Cause.** A track is waited for at its own pace, and has none until it has been heard.

**Fix.** None. Until then it cannot be told from a dead one, and waiting a minute for that would hold the other tracks up.

**Cost.** None.

**Test.** `TestATrackThatTrailsFromTheStartIsOwed`
