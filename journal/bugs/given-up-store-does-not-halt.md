# A store that was given up, and returned with other outcomes, did not halt

**Found by** a model-run test of `recover --without`. The store was started again on its old disk. It and its peers had different digests for a slot, `status` said that all was well,
and after their next restart the packagers served its old bytes. The manual had said that the channel would halt.

**Cause.** Stores compared outcomes only as one was told to another, and a returning store asks only about slots that are open at its end. A packager takes the first store's word.

**Fix.** A store that recovers without another keeps that on disk, and says so in every envelope to it. The returning store then has its peers repeat all its outcomes, and tells
packagers of none before they have. One that differs halts the channel at that store alone, and the other two go on. Since a store cannot know this as it starts, it tells packagers
no outcome until it has heard both peers, or for `WitnessWait`.

**Wrong guesses.** To have the recovered store send its outcomes: it does not know which ones the other has, and once its floor has passed them the floor itself voids them.
To halt on the word alone: a store on an empty disk cannot tell whether it is the one that was meant, and one whose outcomes all agree does no harm.

**What is left.** A packager that lacks those slots, and reaches the returning store while that reaches no store that recovered, still gets the old outcomes. To those two it is a plain restart with peers down. That is [the limit of `--without`](two-lost-sites-need-recover.md).

**Cost.** Two numbers in a peer's record and two in a channel's, and one in the envelopes to a store that was once given up. A store that starts while a peer is down gives packagers no outcomes
for 2 s, in which it could not vote either.

**Test.** `TestAStoreThatWasGivenUpHaltsIfItReturnsWithAnotherOutcome`, `TestAStoreThatWasGivenUpTellsPackagersOnlyWhatItsPeersRepeat`,
`TestAStoreThatWasGivenUpGoesOnDoubtingAfterARestartAlone`, `TestAStoreThatWasGivenUpVotesAgainOnAnEmptyDisk`
