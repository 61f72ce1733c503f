# `recover` decided a listed slot again if every node that knew it was out of reach

The first release's manual, which a model wrote, had it among its limits. A model-run test then showed it on real processes: two sites decided slots that the third
missed, one of them lost its disk while the other was down, and the packagers restarted. After `recover --yes`, one of three listed slots had changed.

**Cause.** A recovered store voted on every slot that nobody in reach knew as decided, also on those on which it may have voted before.

**Fix.** It cannot have voted far past the time at which it forgot. While a store, home packager or archive does not answer, it votes only from there on, and counts
the older slots as voted on when a packager asks. That is on its disk. It ends when its peers decide those slots, or with a recovery in which all answer or are named in `--without`.

**Wrong guesses.** That the only cure was to wait, which the command exists to end: live needs the doubtful slots only [until its window has passed them](hold-keeps-live-off-a-window.md). Refusing to recover until the
operator names the missing nodes would have made them give up a node that is only down, to get back on air.

**What has no fix.** If every node that knew an outcome has lost it or is given up, the stores are in the same state whether the slot was listed or not.
They must then decide it blind, or leave recordings stopped for ever. `recover` says so before it acts. Moves and ends are not held back, since live needs a bench.

**Cost.** With a node missing, recordings wait and stores free nothing until a second command, and live waits until the window has passed the held slots.
In that test, with `recover` started 5 s after the loss, live was back 13.7 s after the command returned, against 12.6 s. The command itself waits 5 s for a missing node. One more field in a channel's record.

**Test.** `TestARecoveryDecidesNothingAgainThatAStoreOutOfReachKnows`, `TestARecoveryKeepsWhatAnAbsentWitnessKnows`, `TestLiveGoesOnWhileOlderSlotsAreHeldThroughARestart`,
`TestHeldSlotsCountAsVotedOn`, `TestARecoveryIsPartialUntilEveryPackagerAndArchiveAnswersOrIsGivenUp`
