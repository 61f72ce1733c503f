# Pictures that were placed away from when they came could air outside their blackout

**Found by** a model's test of what [the guard for waiting pushes](../joining-time-bases.md#pushes-that-wait-together) left out. With stores away across two reconnects, a push was moved by 3 s, and 58 pictures that came during a blackout aired after it.

**Cause.** A blackout hides slots, and six things put a picture in another slot than that of the channel's time when it came. Tests on a fake clock showed each.

| What moves it | How far |
|---|---|
| A join moves a push, and the channel's time follows only once that is decided. A quick reconnect is enough, with every store up. | Up to two segments and a second |
| A copied track's keyframe must start a segment. This also moves pictures sooner, to before a blackout's start. | Up to a segment |
| A feed that stalls and stays late has its short slot made anew. | The length of the stall |
| A correction of drift steps forward, and repeats pictures. | Half a second, or a segment if they are copied |
| A backup fills in before the channel's time follows it. | Half a second, or a segment if it is copied |
| A feed that conceals holds its last picture through a hole. | Up to 5 s |

**Options.** Only the last was built.

| Option | Verdict |
|---|---|
| Each encoder notes when pictures came, and drops slots | Sites measure differently, and one site's copy is enough to air a slot. |
| Move nothing near a blackout | Waiting pushes would lose their room, and a copied track cannot stay unmoved. |
| Stores prolong the blackout by the move | It is best for other outputs. But no decision records the move, and the plan and every account would disagree with the slots. |
| **The voters give those segments no anchor** | Chosen. It is decided once for all sites, live runs and replays obey it already, and anchors have always had an end, so no format changes. |

**Fix.** `anchor.Leaks` names the segments, and replaces the guard that only waiting pushes had. A correction waits a segment if it would start just as a blackout ends, and loses that segment if the end is set later.
A backup loses its segment a second before the edge, which costs nothing while the primary works. That left it unguarded while stores were away, so a copied backup never fills in beside a blackout.
A label cannot say where an anchor ends, so it has a distance that covers the hole. The first version lacked that, and aired the segment after a restart of the encoders. A held picture makes its slots short, by the timestamps alone.

**Cost.** Those segments are gaps on every output and in the archive, and their input stays in files. That was one or two segments in the tests.
On a cluster, ffmpeg reconnected by RTMP while two stores were stopped for 16 s across a blackout's end. The one segment after it was a gap, and the next seven were listed.

**What it does not cover.** A blackout goes by the timestamps of the input on air. So pictures that are only held up on their way belong where they are stamped, a move of less than a frame is none, a picture may be held for 0.2 s, and a backup may be 0.25 s out.
While two sites are away nothing is corrected or left out, so an encoded backup may then be out by all its drift, which is kept to half a second until then.
An end "at once" goes by the plan's record of the channel's time, which [trails a move](../channels-own-time.md).

**Tests.** `TestTheNewestPushAirsNothingOfABlackoutAfterIt`, and those beside it in `transcoder/blackouts_test.go`. Each fails without its part of the fix. Thumbnails are made from the segments, and need nothing.

## A second reading

Another model had ffmpeg push numbered pictures to a cluster for a minute, with keys that rotated every 10 s and four blackouts on one output. Channels that were not copied had parts.
It decrypted and decoded both outputs' segments and the hidden output's parts, and five channels' recordings. Each case ran once, unless the table says otherwise.

| The push | Gaps |
|---|---|
| Steady: at 5, 10, 25, 30 and 50 a second; copied; copied with a backup | None |
| Four reconnects; the gateway's site killed during a blackout | None |
| Four reconnects, copied (two runs) | One, where a push that came in a blackout's last second was moved past its end |
| Four reconnects with two stores stopped for 20 s, encoded and copied (two runs each) | Two each, both with a blackout's pictures |
| The primary lost with two stores stopped | None. Copied it had three, and **one of those had nothing to hide**, since that guard does not know which way the backup is out. |
| **Steady at 2 and 4 a second** | **One after every blackout,** and none in a run with the fix |

The last is fixed: a hole was any step of over 0.2 s, and now it must also be longer than the sender's own. The copied backup's gap is among the limits, since only the voters know the direction and they were away.
The input of the gaps in the first four such runs was in files.

The channel's time was inferred from where earlier pictures aired. By that, nothing of a blackout aired but a slow sender's last picture. By the clock, up to 1.4 s did at 30 a second, since a copied or waiting push moves the channel's time. The fix had dropped the manual's advice to leave a margin, which is now back.

What it does not cover is now among [the limits](../../docs/promises.md#blackouts). Tests pin the held picture and the backup's quarter of a second. The manual's "half a second" for a backup was no bound: voters follow an abrupt change of timing at one part in 40, so a step of 0.36 s leaked whole when the backup took over 9 s later.

## Stores hide those segments

Leaving segments out cost every output a gap, and went only by the channel's time. By the clock up to 1.4 s still aired, and with a channel that [stays ahead](../staying-ahead.md) that would have been 30 s.
So the third option above has replaced the fourth. The fact that it lacked is now `Decision.Moves`: from which segment on pictures air by how many segments sooner or later than they came.

A new anchor's move is recorded in the same decision. The channel's lead, its room, a backup's lead and a step forward are kept up to date for as long as the channel has a blackout.
Stores widen each blackout by that, on its own outputs, and one that is handing the channel over is sent the decision too. A late feed's room counts, so a picture that was sent during a blackout is hidden though it arrives after.

Deleted are the holes in anchors, the distance in new labels, the waiting of corrections, and the guard for copied backups. A label of 9b6c3242 that has a distance is still obeyed.

**Cost.** No segment is a gap, but for one that a blackout's last picture would fill. A blackout on a channel that is over 0.25 s from the clocks is a segment longer, which is so for most copied pushes. An end "at once" is then reported as overrun.
Until the version gate opens no move is recorded, so a moved push can leak as it did in 9b6c3242.

**What it does not cover.** A lead of under 0.25 s counts as none. A picture that was sent before a blackout and held up may air before it.
After a feed has been under 2 s late, the channel's own time trails it for a while. An end "at once" is then early by as much, which was up to 0.5 s in 600 seeded histories.
A feed that catches up with no room recorded, because it began late or was late for over ten minutes, was covered only from the next decision on. Its encoders [now wait for that](catching-up-outruns-a-blackout.md).

**Tests.** Those of `transcoder/blackouts_test.go` now go by the clock too, and allow no lost picture but for a hole. `TestABlackoutAlsoHidesTheSlotsToWhichItsPicturesAreMoved` is the store's.
