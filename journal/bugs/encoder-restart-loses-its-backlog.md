# An encoder that restarted while its store was down lost the segments that it held

**Found by** a model that checked the promises' limits. In the simulator, all stores are down for 40 s, and the encoders restart after 30. All 15 slots that they had made by then become gaps.
A slot that another site has is safe.

**Cause.** An encoder kept what no store had taken in memory only.

**Fix.** It saves those segments and their cues in [a spool](../encoder-spool.md), and owes them again when it starts.

**Cost.** An encoder writes its output to disk while its store is away.

**Tests.** `TestEncodersThatRestartWhileTheirStoresAreDownKeepWhatTheyMade`, `TestASpoolOutlastsKeepAPowerCutAndNewInitSegments`, `TestAnEncoderThatRestartsWithNoFeedStatesAndSendsItsBacklog`
