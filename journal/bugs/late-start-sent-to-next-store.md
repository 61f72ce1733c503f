# A late source's first slots were gaps if its encoder posted to the store that the channel would move to

**Found by** a model-run test of moves, once. One outside encoder was 30 s behind the hosts, and the channel began with 30 gaps. Every upload got 200.
It did not repeat without a planned move. With one, it showed in the three channels of three whose encoder posted to the later store, and in none of the three that had no move.

**Cause.** A late source's first uploads are from before the start, and only they tell the stores how late it is. A store passed on no slot below its low watermark.
So the later store took those uploads for its own input, and the voters went by their hosts' clocks until the source reached the start.

**Fix.** A store that does not have the first slot passes such uploads on to the one that does. On real processes, none of the six channels then had a gap.

**A wrong guess.** That the sites with no input had not followed [the only one with some](late-source-at-one-site.md). That site's voter had heard nothing either.

**Cost.** Before the start, those uploads get 503 while the first voter is down, as they do at any other store of the site.

**Test.** `TestAnUploadFromBeforeTheStartIsPassedOnToTheFirstVoter`.
