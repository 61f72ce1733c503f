# A backup that was renumbered on standby was lost when the encoders restarted

**Found by** a model-run test of feeds on real processes. The failover then took the channel off air.

**Cause.** What an input's tracks are made from was reported only as it made a slot, so the voters kept the old number.

**Fix.** An input that has been on air reports it at each keyframe.

**Cost.** None.

**Tests.** `TestABackupThatIsRenumberedOnStandbyOutlastsRestarts`.
