# A keyframe that stated no colour or shape cost a slot of pictures

**Found by** model-run tests of [the fix that remembers a feed's look](feed-unstated-look-kept-for-hours.md) and [the one that forgets a habit](feed-sparse-for-ever.md), which had caused it. Release `794e05a` kept these slots.
An HLG feed in H.264 that left its colour out of every tenth keyframe lost a slot each time. HEVC that stated its colour only now and then lost one after each start, and at each change of matrix.

**Cause.** A run gave up a slot whenever it could not show the rest of it rightly, even if the only evidence was a keyframe that stated nothing. And eight statements in a row made the next omission a change, however often that had proved wrong.

**Fix.** What either look leaves unstated agrees with the other, so the run finishes its slot, and the next takes over at the boundary, [unless HDR starts](feed-unstated-keyframe-puts-sdr-on-air.md). A run that is told its colour also finishes a slot in which the matrix or range changes.
It takes two keyframes in a row to end HDR by stating no colour, if keyframes are at most 2.5 s apart. It also takes two to end any other statement, HLG by SEI included, if the feed last left it out of just one.

Slots lost of 18, on real processes with one encoder and a keyframe a second:

| Feed | `57fe28e` | Now |
|---|---|---|
| HLG in H.264 or HEVC, or full range in H.264, left out of every tenth keyframe | 3 | 0 |
| HLG's SEI message left out of every tenth | 3 | 1 |
| HEVC that states its colour every 3 s | 1 | 0 |
| The same, with three changes of matrix | 3 | 0 |
| HEVC that states it every 13 s | 2 | 0 |
| HLG in H.264 that is stated every 13 s | 4 | 3 |

**What failed.**

- Learning from the first omission, for HDR too. If that opened a slot, three encoders published the slot as SDR, which players cannot cross. The store refused a lone encoder's, which left a gap.
- Letting a run finish a slot in which the SEI message starts or stops. A first omission that opens a slot would then be published as SDR in the same way, so it was taken out. Such a keyframe does state a colour.

**Cost.** Pictures that used to be a gap are shown in the old look until the slot ends. In HEVC with ffmpeg 5.1, cb1100 came out as ba0000. A feed that really goes from HDR to no stated colour is followed a keyframe later,
so if it does that at a slot's start, that slot is SDR marked as HDR, where it used to be right. The same holds for any look in a feed whose last omission was a single keyframe.
HDR that is stated less often than every 10 s still ends and starts again each time. A store takes that from two sites, and refuses it from one: those are the table's last three gaps.

**Since then,** [converting to the declared format](../converting-feeds.md) has replaced that fix.

**Test.** `TestAChangeOfVideoFormatIsFollowed` and `TestAFeedThatSeldomStatesItsFormatKeepsTheDeclaredOne`
