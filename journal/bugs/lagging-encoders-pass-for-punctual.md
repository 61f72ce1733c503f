# While every site's sound lagged, a slot that one site alone had became a gap

**Found by** `test/inputs` on busy processors. It lost slots of sound, and kept their pictures, wherever a story left one site alone with the feed.

**Why sound lags.** A model logged when each slot left ffmpeg, and how long each ffmpeg ran and waited. On three shared cores, a sound encoder ran for 2.4% of the time and waited for 51%. The main thread for the tests' tiny pictures ran for 1.5%.
A jump, or a loss of pictures, starts every ffmpeg anew, which took about 0.1 s of processor time each. After a jump, sound was then up to 4.9 s late and pictures 2.5 s, and sound gained about a second in each slot.
On two cores, sound stayed about 9 s late at every site.

**Cause.** The encoder's reports stay punctual while its ffmpeg is behind, so its store stated that it was on time. Two such sites gave the third up 4.75 s after the slot, to keep live on time, though their own sound was as late.

**Fix.** A site states that its encoder lags, if that has owed overdue pictures or sound within two segments and still owes a slot that has ended. A site whose encoder lags is waited for while no other encoder is on time.
In every other rule it counts as before. An earlier release reads the new state as not on time, and still gives the third site up.

**Wrong guesses.** The gap was first put down to the machine, and then to promise 5. The run on two cores told against both, since its stories of jumps lost no such slot with twice the lag.
ffmpeg's `fast` AAC coder is no way out: on a tone it took 0.59 s where the default took 0.25 s.

**Cost.** Live waits for the one copy for as long as the other encoders lag too. If one of them is on time, [time still wins](../../docs/promises.md#when-time-and-media-pull-apart).

**Tests.** `TestATrackThatLagsAtEverySiteLosesNoSlotThatOneSiteHas` had a gap at every lag from 4.8 to 9.6 s. `TestALaggingTrackIsNotWaitedForWhileAnotherEncoderIsOnTime` bounds the wait.
