# Slots that encoders still had became gaps while stores were down, starved or restarting

**Found by** a model-run test of the first release. Encoders kept one window, and a store took the passing of time, even while it was not running, for "no copy".

**Fix.** Encoders keep three minutes and state what they owe. Silence counts only in running time. The cost was not measured.

**Test.** `TestRefusedCopiesThatAreStillPendingAreNoGap`, `TestAProgressSourcesSilenceCountsOnlyInRunningTime`, `TestTwoMinutesAreKeptAndTheLiveWindowIsResentFirst`.
