# A deleted channel's recording never expired

**Found by** a model's reading of the manual, which called it a limit. The recording stopped playing, but its files outlasted the retention until someone deleted them.

**Cause.** A deleted channel's record kept only its name, so no packager knew its tracks or its times.

**Fix.** The record keeps the keys of a channel that had started. Its owners visit it whenever the retention passes over some of it. They only delete, so files that are removed by hand neither come back nor raise an alarm.

**Not chosen.** Erasing the recording with the channel. A channel that is deleted by mistake can be put back, and must then still play.

**Cost.** A deleted channel's record is as large as an archived one's. Earlier releases kept no keys, so what they deleted must be put back or removed by hand, as the changelog says.

**Tests.** `TestADeletedChannelsRecordingExpires`, `TestADeletedChannelsFilesMayBeRemovedByHand` and `TestPackagersAreToldOfADeletedChannelsRecording`
