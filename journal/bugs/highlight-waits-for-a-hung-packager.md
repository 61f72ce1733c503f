# A highlight took 5 s if its packager had only just hung

**Found by** a model-run test that paused nodes. [The first fix](console-waits-for-a-hung-node.md) passed over only those that the console knew to be down.

**Cause.** A call for a clip may rightly wait for minutes, so only the connection's own pings showed that its packager hung.

**Fix.** A download first asks the packagers for any answer, half a second apart, and starts with the first that gives one.

**Cost.** One more handshake for each clip.

**Test.** `TestADownloadPassesOverAPackagerThatHasJustHung`
