# With `wait_for_encoder`, an outage still made gaps long before the wait was over

**Found by** a model tester, with outside encoders at all three sites. It had two forms.

| What was seen | Cause | Fix |
|---|---|---|
| The segment in which the encoders broke off was a gap after 7 s. | A copy that nobody had touched for four segments was closed as short, and three short copies are a gap. | On a channel that waits, it only leaves the memory. Its confirmed frames are on disk, and the wait says when the slot is lost. |
| Pictures came back 5 s after the sound, and all 13 of their waiting segments were gaps. | The first frame of any track ended the stall, and the others had 1.5 segments from then. | A track that was on time before the stall owes each slot for the whole wait, until it is heard again. |

**Cost.** If one track dies for good in an outage, such a channel stays behind by its wait for that long again.

**Tests.** `TestACopyThatBreaksOffIsNotShortWhileItsEncoderIsAwaited` and `TestATrackThatComesBackLaterThanAnotherHasTheWholeWait`
