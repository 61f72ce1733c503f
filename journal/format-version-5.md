# One new format version

**Problem.** Twelve open bugs had declined their fix because it needed a stored format, and had a guess in its place. Several changes, by different authors, were to record those facts at once.

**Options.** A version for each change would let each open by itself, but every pair of versions needs its own upgrade test, and no operator would ever run the ones between. Fields with no version are what made earlier releases disagree during upgrades.

**Choice.** One version, `outcome.Recorded`, behind the existing gate. It stays open to additions until it is released. No room is reserved in advance, since frames grow at their ends and unknown kinds of message are skipped.

**Found on the way.** A presentation record states the gate's version, and the hash that starts a DASH Period included it. So merely opening the gate would have started a Period on every channel. The hash now has the constant that `c35a30af` gave it.

**Tests.** `TestAClusterWithAControlLogIsUpgradedNodeByNode` now starts from `c35a30af`.
