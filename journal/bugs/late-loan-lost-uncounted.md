# A late copy that was only in memory was lost uncounted at a restart

**Found by** a model, in reading. It was not run on real processes.

**How it showed.** All three disks are too full for late copies, so a store keeps one in memory, and then restarts. Clips kept the gap, and neither `status` nor the metric said that a copy had been lost.

**Fix.** The votes log records that the copy is in memory. The next run counts it as lost if neither the encoder nor a peer has come up with one within `wait_for_site`.

A store that cannot write its votes cannot record that either, but [its encoder has been refused](late-copy-confirmed-from-memory.md).

**Test.** `TestACopyThatWasOnlyInMemoryIsCountedOnceIfARestartLosesIt`
