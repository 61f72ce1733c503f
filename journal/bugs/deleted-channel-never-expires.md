# A deleted channel's recording never expires (open)

**Found by** a model's reading of the manual, which called it a limit. The recording stops playing, but its files outlast the retention until someone deletes them.

**Cause.** Archives look after only the channels that the plan has as active or archived.

**Not fixed.** Packagers would have to go on expiring deleted channels, with their holds. That has not been tried.

**Test.** `TestADeletedChannelsRecordingExpires` is marked. It fails all the same if the recording does not expire once the channel is put back.
