# After an outage of all stores, a slot that only a slower encoder resent became a gap

**Found by** a model-run test of ingest, once. All stores were down for 24 s. One site resent a slot whole 3 s after their return, and the other two resent it short.

**Cause.** Gaps were decided about 2 s after the start, where 5 s are allowed. Three rules took an encoder that was on its way for one with nothing:

- The two sites that said "no copy" gave the third 1 s from when they met, even while it told them that it expected a copy. Such a record is blank, and was dropped.
- A store that had not heard its encoder 2 s after its start said "no copy" itself.
- So did one whose encoder was silent while another site's was on time, for a slot under three segments late. Only the drill below showed this one.

**Fix.** A blank record now counts as the site's word that it expects a copy, and the other two wait for it until `Comeback`, 3.5 s after they met. They take back having given up if the word comes late.
For as long after its start, a store does not speak for an encoder that it has not heard. No message has changed.

In a drill of three channels, all stores were down for 20 s, two sites lost 12 s of input, and the third's encoder was paused until 2.5 s after the stores' return.
`8ce0a54` listed 108 gaps in one run, the first two changes 0 to 18 in seven, and all three none in three.

**What failed.** Waiting for any site in reach also holds live for one that is too slow to say anything. It failed `TestRepeatsAreBoundedHoweverManyRangesWait` too. That count wanders
between 46,900 and 47,400 from one 2 s to the next, round a limit of 47,160, so any shift in timing can cross it.

**What no fix can do.** A copy that comes later still is lost. Until it comes, its store has seen the same as if it were short or never came, and then the gap is due within 5 s, and is final.
So [time wins](../../docs/promises.md#when-time-and-media-pull-apart). An encoder that resends the live window first, as the stand-in does, is less exposed.

**Cost.** If the window has a real gap after a pause, and a site's encoder is dead or may still resend the slot, live is back about 1.5 s later.

**Tests.** `TestAnOnlyCopyThatIsResentSoonAfterAnOutageOfAllStoresIsPublished`, `TestEncodersThatAreSlowToReachTheirRestartedStoresLoseNothing` and `TestAnEncoderThatIsSlowToReachItsRestartedStoreIsNotPassedOver`.
`TestTheGapsOfAPauseAreDecidedAsRanges` expected gaps 2.5 s after a start with no encoder heard. Its encoders now say that they owe nothing.
