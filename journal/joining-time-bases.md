# Joining one time base to the next

**Problem.** No slot was made by two anchors, and the voters did not know what the encoders had made of the old one's last. So [a quick reconnect](bugs/quick-reconnect-loses-pictures.md) and [a late feed](bugs/late-feed-loses-pictures.md) each lost the rest of a slot.

## Options

These were weighed by argument. Only the last two were built.

| Option | Verdict |
|---|---|
| Always move the new push on to the next slot | The moves add up, by a second each on average, and the correction of drift then skips as many pictures. |
| Cut the slot short, and make it anew from both pushes | A store takes three short copies for a gap. |
| Pad at once, and join the two ffmpegs' frames | With B-frames the old one's output cannot be cut at any frame, and sound would have a seam. |
| **Hold the runs, and give the same ffmpegs the new push** | Chosen. A run's timestamps are shifted by the difference of the anchors, so the absence is a hole that ffmpeg fills already. Only that slot is made so. Fresh runs make the next, as at a site that has restarted. |
| **Move the new push by just its overlap** | Chosen for the rest: copied pictures, a first burst, and a slot that could not be held. |

## The missing fact

An encoder that awaits an anchor now states a `Join`: from when the old time base makes nothing, and the first picture that is still to air. The anchor starts with that picture's slot, and is moved if the place is taken.
For a late feed that picture is the first of the short slot. The rule that a concealing feed's anchor starts after the old one's last slot remains only where no site states a join, as when a backup fills the slot.

A slot is not held if one of its tracks is already complete, since all must name one anchor. It is given up after 6 s without an anchor. In each case the new push is moved.

A site takes a moved anchor for its own if its time base began at the same timestamp, and the anchor is later than it would have asked. An older series never is.

## Measured

ffmpeg pushed numbered pictures by RTMP to `lockstep up` on a busy machine, one file after another, to the same gateway or another. Each row is one run.

| Track | Reconnects | Absence, in frames at 30 a second | Pictures lost | Segments without sound |
|---|---|---|---|---|
| Encoded | 8 | 9 to 15 | 0 of 1,353 | 0 of 25 |
| Copied | 3 | The rest of the segment | 0 of 603 | 0 of 12 |

## What went wrong

- Letting every copied channel run two segments ahead failed the test of drift, rightly. The allowance now holds only once the input has had a second series.
- On a cluster, 4 of 8 reconnects lost the sound of the slot *before* the held one. ffmpeg gives the last of that only with more input, by when the run named the new anchor, and stores refused it beside the old one's pictures. The fake ffmpeg had stated no evidence.
- The fake ffmpeg did not repeat a first picture back to the slot's start, so a restarted site seemed to be 14 pictures out.
- A run that started from an old keyframe made the run before give up slots that it would not make itself. That cost a slot's sound.

## What is left

- [A copied sender that keeps reconnecting within a segment](bugs/copied-reconnects-add-up.md) loses segments.
- [Pushes that wait for an anchor](bugs/push-replaced-before-its-anchor.md) can lose pictures if there are over 255.
- If the size changes at the reconnect and a track has a `preset`, the absence ends with one frame of the old push's last keyframe.

## A second reading

A model that had not written this pushed six numbered files in a row to each channel, and counted the pictures in a clip of the recording. Each row is one run, on a busy machine.

| Channel | Pictures lost of 870 |
|---|---|
| SRT, encrypted, with a blackout | 0 |
| SRT, changing between H.264, HEVC and MPEG-2 | 0 |
| RTMP, with a backup that nobody pushes to | 0 |
| RTMP, encrypted, with parts | 38, and 0 after the fix |

**With parts, only the part was filled.** A segment that lacks a part is a gap in recordings, so each start and end of a push could cost most of one. Runs are now held to the end of the segment, and a new anchor starts with a segment unless the old one has made some of it.
A held part waits for up to a segment, where the gap had made players wait for 3 s. Two more runs with parts, by SRT and with absences of up to 4 s, lost none of 2,320. Before the fix the one by SRT had lost 131 of 1,450.
`TestAReconnectLeavesNoSegmentWithoutSomeOfItsParts` fails without it.

What was left and loses pictures is now three open bugs. The fake ffmpeg now repeats its first picture just as the real one's `fps` filter does with `start_time=0`.

## Winning the time back

Each move puts the channel ahead of the clocks, and [a copied track's moves added up](bugs/copied-reconnects-add-up.md). Only the last two options were built.

| Option | Verdict |
|---|---|
| Start a returning push a whole segment in the past | A store gives a slot up a segment after its end, which can be before the anchor comes. |
| Decide a correction during the absence | A sender that returned just then with its old timestamps would have a segment skipped. |
| **Round a copied push towards the clocks** | Chosen. It starts no sooner than the segment that is under way, so an absence that crosses a segment's start never puts the channel further ahead. |
| **Let the time stand still** | Chosen. It begins a segment after the last picture, when no site has any input, and wins no more than a correction would bear. |

Standing still needs no decision, since the sites' times are compared anyway when the next anchor is chosen. Encoders follow it, because stores give slots up by their encoder's time.
The first gaps of such an absence are listed later by as much. A sender that returns with its old timestamps keeps its anchor, and wins nothing.

A join used to set the decision's `Lead`, which moved the norm for good. That rule is deleted.

On a cluster with a copied track, 13 pushes by RTMP lost none of 2,153 pictures in the recording. Eight of the reconnects were immediate, and three came after 7.5 s. That is one run, on a busy machine.

## Joining from disk

[A replay](bugs/joined-slot-is-not-made-from-disk.md) could have restamped the earlier push's units into the later time base. But pieces end between bytes and not between units, so some would get the wrong shift.
It runs the live feed's own holding instead, which also covers a change of codec or size. The rule that a run which lags is not held is deleted.

Two guesses were wrong. Recalling anchors for every feed let a restarted site make a slot's pictures from one input when its sound was from the other, so only feeds that conceal do it.
And the last piece on disk is not always the push's last, so padding after it remade an aired slot from one picture.

## Pushes that wait together

Only the last option was built at first. [The third](#an-anchor-for-each-push) has since replaced it.

| Option | Verdict |
|---|---|
| Report the oldest time base that waits, and then the next | A site that was cut off would ask for an old push while the others placed the newest from where they first saw it. Its backlog of that one, which airs today, would be lost. |
| Restamp the waiting push to end where the next begins | After a long absence it would air far from its time, and perhaps outside its blackout. |
| Carry every waiting time base in reports and decisions | It is the whole cure, and changes four messages. |
| **Extend the newest one's join back** | Chosen. The decided first slot is the oldest push's place, and the others follow in whole segments. No message changes, and the newest push is placed as before. |

The price is that each waiting push is padded to whole segments, and that the newest may be moved by up to one to make room. [Some cases are left](bugs/push-replaced-before-its-anchor.md).

### A second reading of these three

A model that had not written them ran 96 random series of reconnects on the fake clock, with copied tracks or parts, and mostly with the stores away. It compared when each picture came with when it aired.
The three sites made the same bytes in all of them.

- **A waiting push aired up to 4.1 s sooner than it came, or 3.3 s later, and so outside its blackout.** A label now has that distance, and the segments that it reaches beyond a blackout's edge stay in files.
  The first fix kept the distance in memory, and a restart aired them. Leaving the whole push out would have cost far more pictures.
- **With parts, 8 of 32 series left a segment without its last part,** so a recording would lack all of it. Pieces reached only a second past their last picture, and a replay could begin with a part that has none.
  A replaced push's pieces now reach to the segment's end, and the backlog is divided between segments.
- The [open bug](bugs/push-replaced-before-its-anchor.md) has further forms, which are now marked.

Before those fixes, on a cluster with two stores stopped for 26 s, two channels each lost none of 1,640 pictures in four pushes. One was encrypted, and had parts and a blackout.
After them, two such runs had a blackout's start at and within a waiting push. The first lost nothing. The second left out just the 60 pictures of the segment before the blackout.

Recording a push's own first slot in its labels mended only some of the restarts that are left, and was dropped.

## An anchor for each push

**Problem.** Six forms of loss were left, and five had one cause: a waiting push had no place of its own. It got whole segments out of the newest one's anchor, so room had to be made, absences were dropped, and only memory knew where the newest began.

| Option | Verdict |
|---|---|
| Each site places a waiting push by its own clock | Sites would differ by a frame, or by a segment if they rounded. Not built. |
| Pack the pushes end to end, with no padding | It needs no room, but they still air far from when they came. Not built. |
| **List them in the join, and decide an anchor for each** | Chosen. A decision already has a list of anchors, so no stored format changes. Two messages grow at their ends. |

Each is joined to the one before by the rule that places any push. Their series count up to the newest's, which tells an encoder which is whose.
A decision has one anchor for a slot, so a push that lies within the next one's first slot ends where that begins. Runs that are still held go on with such pushes from the delay line.

Deleted are the making of room, the first slot that only memory had, the exceptions for a backup and for a held segment, and the limit of two anchors to a run.

**What went wrong.** A seeded test of reconnects and restarts failed in 26 of its first 90 histories. Most causes were older faults, which whole segments had hidden:

- A replay could start from a keyframe of a brief push before, whose timestamps were the same. It did not join in a segment of which it made only the first parts.
- It could start before its slots were in a closed piece, and live runs could pad a first segment that it was still to make.
- An encoder that no store had answered took a brief push and the next for one.
- A push could take the anchor that had just been decided for the one before. The first guard went by a time that the decision itself could move.

Three more showed only with real ffmpeg or a real gateway. With B-frames, a push's last pictures can be in a slot that its decode times never reach. A push's tables can be a piece by themselves. And the first fix above took away the keyframe from which a copied track's last segment is encoded.

**Measured,** with ffmpeg pushing numbered pictures by RTMP, on a machine that was many times overloaded. Two stores were stopped for 26 s. Each cell is one run.

| Channel | Pushes | Pictures lost before those three fixes | After |
|---|---|---|---|
| Encoded | 6, with absences of up to 6 s | 3 of 901 | 0 |
| With a backup that nobody pushes to | The same | 3 | 0 |
| Encrypted, with parts and a blackout | The same | 0 | 0 |
| Copied | The same | 52 | 0 |
| Encoded, with and without parts | 8 in a row, four of 5 to 10 pictures | Not run | 0 of 643 each |

Of 500 further histories, six failed. Three were faults and are fixed, and two are [marked](bugs/push-replaced-before-its-anchor.md). In the sixth the fake ffmpeg was still catching up as the test ended, so replays had not finished.

### A second reading of those anchors

A model that wrote none of this swept the time of a reconnect frame by frame, added restarts of single encoders to the seeded histories, and compared all three sites' copies. It found four faults. The first three came with these anchors.

| Fault | Effect | Fix |
|---|---|---|
| A voter knew a series for an earlier push's only if that had been placed while it was sent. And a push on disk stated no join. | A copied push that came up to 2 s later took the same anchor. It lost its first segment, or one site aired a segment twice. That was 51 of 164 histories in the sweep, and is now none. | The voter notes each series that it has given. The join is stated as the push on disk is placed. |
| The voters took the longest list of waiting pushes, even from a site that had only missed an anchor. | That site aired the push again, in 9 of 300 histories. It is now 1 of 1,200, which is [marked](bugs/push-replaced-before-its-anchor.md). | A join names the last series that its encoder used, and the list of the newest counts. The answer tells a site how many of its own to pass over. |
| A replay's sound began in an earlier push, and filled the first part under that push's anchor. | Stores withheld the pictures beside it, and with parts the whole segment was a gap. It was not in files. | A replay's runs go on with each push before their first slot. |
| A push that was put in a padded segment counted as made. | It was not in files. | Its pieces are kept. |

The third showed only with real ffmpeg, since the fake's parts were 2 s long and its sound was slow. Eight quick pushes of about 640 pictures went to channels with half-second parts while two stores were stopped.
Before that fix, 9 of 11 such channels lost 39 to 287 pictures. The worst was probably due to a first fix of the second fault, which dropped the whole list if a better informed site had yet to ask. After it, four of four lost none.

**On real processes,** three channels got eight pushes each: one copied, and one encrypted with parts and a blackout. All encoders restarted in the third push, and the receiving site was killed in the sixth.
Those two lacked the last 3 to 7 pictures that ffmpeg had counted as sent, and the others were whole. With two stores stopped instead, five channels lost none. After a restart, a last segment may be a late copy, which clips get once its span is archived.

**Wrong guesses.** Taking the shortest list would lose the pushes that only the gateway's site has had. The third fault was first taken for a store that gave up on a slot which was owed.

**The seeded test.** CI plays its first six seeds, and draws none. Its fake meter barely kept up with sound, so in seed 703 replays rightly waited past the test's end. The meter is now quick for the last 18 s, and the assertions are as before.
Of the first 1,000 seeds, 563 and 836 fail by the open bug: one as the hold ends, and one by a correction of drift. Of 300 more, two fail in those ways after a restart, as they did before these fixes.

**A lost goodbye.** `TestAnAmateursStreamAirs` once lacked the last 41 pictures of its poor uplink. SRT says that it closes in a single packet, and that path loses one in fifty.
With that packet dropped on purpose, the gateway ended the push 5 s later, the last segment was a gap, and a clip had all 100 pictures. A silent sender cannot be told from one that is held up, so the manual now says this, and the test's path spares that packet.
