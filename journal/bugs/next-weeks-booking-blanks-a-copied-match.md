# Next week's booking with the same key made tonight's copied match all gaps

**Found by** a model tester. A match that copied 25 pictures a second had no video at all while a later booking at 30 had its key.

**Cause.** A gateway made one feed of a push, on the grid of the highest rate among all channels with the key.

**Fix.** The gateway keeps what it has read, and makes a feed of it for each rate that an encoder asks for. So one push can also run on into a match of another rate.
Steadying in each encoder was rejected: the grid starts at the first picture that it sees, so a site that restarts would have other timestamps than the rest.

**Cost.** A push's last 4 s are in memory once more. A booking that is not on air costs nothing.

**Tests.** `TestEachChannelOfAKeyGetsPicturesOnItsOwnGrid` and `TestSitesThatStartToReadAtDifferentTimesGetTheSameBytes`.
