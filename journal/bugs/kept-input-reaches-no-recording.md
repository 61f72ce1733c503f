# Some kept input reaches no recording (open)

**Found by** a model, in reading [what keeping a feed on disk left](../feed-on-disk.md#what-is-left).

**How it shows.** Input stays in an encoder's files, and neither airs nor reaches a clip, in three cases:

- Its channel moves to another encoder before it is encoded.
- It came between two jumps of a feed that does not conceal, while two sites were away.
- It has waited for over 12 hours.

**Cause.** Only the channel's present encoder replays files, and only by a decided anchor. The time between two such jumps never gets one.

**Not tried.** Turning a file into a late copy.

**Test.** `TestInputBetweenTwoJumpsIsEncodedOnceTheVotersMeet` is marked. It shows the second case.
