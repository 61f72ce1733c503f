# An encoder that restarts while its store is down loses the segments that it held (open)

**Found by** a model that checked the promises' limits. In the simulator, all stores are down for 40 s, and the encoders restart after 30. All 15 slots that they had made by then become gaps.
A slot that another site has is safe.

**Cause.** An encoder keeps what no store has taken in memory only, and sends it only to its own site's stores.

**Not built.** Keeping those segments on the encoder's disk, which would cover every case. Or sending them to another site's store, which would cover one store's outage. No fix has been tried.

**Test.** `TestEncodersThatRestartWhileTheirStoresAreDownKeepWhatTheyMade` is marked. It fails all the same if a slot is lost that is over two segments from those.
