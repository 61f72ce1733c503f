# An event lost the start of a push that came while the control log had no leader

**Found by** a model that read the manual's limits, and saw that this one can be avoided.

**Cause.** With `start_with_push`, only the leader can start the channel, and nothing read the push before that. A gateway keeps 4 s of packets, so [the start reached back](../events-that-run-themselves.md#starting-with-a-push) at most 3 s.
An election, or a time with no quorum, that lasted longer cost the difference. A push that also ended in that time never started its event.

**Fix.** An encoder reads a waiting event's push from the moment that it reports it, and reports it until the event has started. The limit of 3 s is gone.
Meanwhile its transcoder takes no store's answer, which is the state of one that starts while its store is away. So the push waits [on disk](../feed-on-disk.md), with that design's bounds and alarms. At the start, the same transcoder goes on under the new fingerprint.
No message or stored format has changed.

| Other option | Why not |
|---|---|
| A longer log at the gateway | It is one copy, in memory. The encoders would get it in one burst, and anchors go by when pictures arrive. Not built. |
| A buffer in each encoder, with the times of arrival | It is a second way to keep input, and a restart loses it. Not built. |
| Read the push from `start` on, whether or not it is reported | The end of a test before the start would be kept too, and read hours later as the time base before the match. Not built. |

**What went wrong.** The first trial with a wait of 14 s lost a group of pictures in two of four events, with no gap. Live runs padded the first segment although its pictures were on disk.
That was a fault of any push that waits over 12 s for its anchor, and was fixed with [joined slots](joined-slot-is-not-made-from-disk.md).

**Measured,** with ffmpeg pushing to four events, over RTMP and SRT, just as the leader's site was killed. One had parts, one was encrypted, and one's push lasted only 6 s. A second member was down for 0, 10 or 40 s.
The three clear recordings were decoded, and the encrypted one's playlist was read. The machine was several times overloaded.

| Second member down | Started, after the pushes began | First live listing, after that | Recordings |
|---|---|---|---|
| Not at all | 1.7 to 2.0 s | 4 to 7 s | Every picture |
| 10 s | 15 s | 15 to 21 s | Every picture |
| 40 s | 45 s | 2 to 15 s | Two whole. The trial gave up on two `start=` playlists after 20 s. |
| 40 s, with `wait_for_site: 30s` and more patience | 43 s | 4 to 19 s | Every picture |

Of the two that it gave up on, one was still being encoded. The other's push had ended, and its gaps seem to have waited for the dead site, as the last run bears out.

**What is left.**

- A push [stays in files](push-without-a-leader-stays-in-files.md) if no leader comes before the booking's parked slot.
- The disk's room is shared by an encoder's channels, and the oldest input goes first, as when stores are away.

**Tests.** `TestAnEventStartsWithAPushThatCameWhileNoMemberLed` has the leader's side, and `TestAPushIsReadAndReportedUntilALeaderStartsItsChannel` the encoder's.
`TestAPushIsAiredFromItsFirstPictureHoweverLateItsChannelIsStarted` and `TestAPushThatNoLeaderHearsOfStaysInFiles` have three transcoders and their voters on a fake clock.
