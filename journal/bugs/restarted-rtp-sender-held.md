# A restarted RTP sender could be held up for 4,096 packets

**Found by** the model that made [repeats from a second path](rtp-port-shared.md) harmless. No release had the bug.

**Cause.** Any packet with a lower number and a timestamp that had just passed was taken for a repeat.

**Fix.** It is no repeat if another packet has had its number. Numbers that were lost are cleared, so that a second path may still bring those.

**Cost.** None.

**Tests.** `TestARestartedSenderIsNotTakenForASecondPath` and `TestASecondPathMayRepeatWhatTheFirstLostAfterTheNumbersHaveWrapped`.
