# An encoder dropped the cues of media that was still in its spool

**Found by** a model's second reading of [the spool](../encoder-spool.md), and shown in a unit test. The stores were away, and the feed had ended. After `keep` the encoder owed all of its media, and none of its cues. No release had a spool.

**Cause.** Cues were kept only while a backlog was in memory, and for at most 4 hours. The spool keeps media for a day.

**Fix.** A cue also stays while the spool has a slot that its break may reach.

**Cost.** None.

**Test.** `TestACueIsKeptWhileItsMediaIsOnlyOnDisk`
