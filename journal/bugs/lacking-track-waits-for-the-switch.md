# A track that the primary stops carrying is a gap until the switch, though the backup has it (open)

**Found by** the model that made the voters [leave such a primary](lossy-primary-shuts-out-the-backup.md), and shown in a unit test. The gap lasts up to five segments.

**Cause.** The backup fills only slots of which the primary has made no track, so that tracks stay in step. A sound counts as gone after 2 s, and its input as faulty two segments later.

**Not built.** Having the primary give up its pictures as soon as a sound is gone. Its site would first have to know that the backup has that sound, and it looks at a standby's tracks only 12 s late. No fix has been tried.

**Test.** `TestATrackThatThePrimaryStopsCarryingHasNoGap` is marked. It fails all the same past five segments.
