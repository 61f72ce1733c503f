# A channel that only a fork had was named nowhere, and its recording could never be served again

**Found by** a model, on real processes: a channel was created and given a hold while one member was down, and `recover` then ran without any node that knew it.

**How it showed.** When those nodes returned, the alarm did not say what had been lost. The recording was in an archive, but the channel could not be created with its past `start`. Its name was free for another channel, whose URLs would have meant other bytes.

**Fix.** The fork is still not merged. The history gets a `lose` event for each channel that differs. One that had started, and that the plan never had, gets the record of a deleted channel, so its name is kept and an admin can put it back, with its holds.
If it had no end, the time at which the fork was found stands in.

**Since then.** That is only for a channel whose group was lost too. Any other [can go on air again](lost-channel-cannot-come-back.md), with what the stores alone had.

**Test.** `TestAForksChangesToChannelsAreInTheHistory`.
