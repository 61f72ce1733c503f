# Three stories of head ends fail on a machine that cannot keep their feeds and encoders on time

**Found by** `TestAChannelStaysOnAirWhateverItsHeadEndsDo` on saturated cores. `drift` and `failover` did not see their correction and their switch where they expect them, and `primary-at-one-site` aired the backup. Sound was 9 s late in those runs.

A model ran the whole test on three cores, with the logs kept. It then ran these three stories alone, with every sound encoder's input held back by 9 s.

| Story | With only the sound late | Cause |
|---|---|---|
| `drift` | It passed, with its correction in slot 16. | The feed came late. The story drifts only 0.4 s past the limit, at 20 ms a second, and a feed that comes later is so much less ahead. With its paths 250 ms longer, the correction came in slot 22, and the story looks as far as 19. |
| `failover` | It passed. | On three cores, stores heard nothing from each other for a second, and encoders logged that the delay of steady feeds had jumped by up to 1.6 s. An input that brings no picture for a second has died. The voters switched six times, where the story has two, and three times left a backup that the story never stops. Whether the test's senders or the encoders stood still is not known. |
| `primary-at-one-site` | It aired the backup in two slots. | Those slots were overdue when their first sound came, and the primary's site is 600 ms behind the others. An overdue slot waits only `repair_after` for the active input, and `status` said that no better copy had come in time. No slot was lost. |

**Wrong guess.** That the late sound caused all three.

**Not changed.** In each, the product did what its rules say for what reached it. The stories' limits are what they check, so none is raised.
The whole test runs two or more ffmpegs for each of 13 channels at each site. It needs more than three cores, and `.ci/run` gives its package sixteen.
