# The simulator, and the holes that it found

## The problem

The agreement had been searched for one slot's safety. Nothing had tested liveness, clocks, forgetting, moves, floors
or freshness together, and a drill with real processes plays one schedule a minute.

## Choices

| Question | Options | Chosen, and why |
|---|---|---|
| What runs | Whole nodes on a fake runtime; the pure cores | The cores, with the real upload parser and votes log. A seed of 30 simulated seconds costs about 16 ms of one core. The price: the hosts' glue is written a second time, and only drills test the real one. |
| Frames | Tokens only; real CMAF | Real CMAF at 16x16 and 10 frames a second, at rates such as 10000/1001 that keep the awkward arithmetic. The long run uses 30000/1001. |
| What judges | The cores' status; the wire | The wire and the disks. Every envelope is parsed as it is sent, so a vote that is taken back is caught before it has led to two outcomes. |
| Viewers | Some who hop at random; a bound | A bound: no View may be fresh at a time when a later edge was listed anywhere. It covers every viewer, and finds a wrong quorum at seed 1. |
| When promise 5 is owed | After healing; always | Whenever the faults in force leave two sites healthy for 5 s. Nearly every hole below needed a third site that half works. |

The cores had never run when the first 5,000 seeds were played, and 160 failed. Some of those were the simulator's own
mistakes, such as time that ran backwards after a nested wait.

## Holes in safety

| What a seed showed | Why | Fix |
|---|---|---|
| A copy listed under another encoder's init segment (3 seeds in 50,000) | The copy waited for the init's decision. Meanwhile the encoder restarted with the right settings, and the store checked the newest init. | `Complete` takes the init that the copy was read with. |
| A new store acted on a moved channel unadmitted | A formatted disk trusted the cluster file for every tenure. It showed as a stall; with a stale peer it is two voters for a site. | Only a channel's first tenure is taken on trust. |
| The floor passed the live window, on every store | A store with a wrong epoch counted the channel as removed and freed all that was archived. Floors spread. | A channel must be absent for the whole retention first. |
| Wrong DASH Period after `recover` | The store adopted a packager's floor, which rested on one archive, though a peer knew the outcomes. | That floor is used last, and only for slots that nobody knows. |
| An outcome changed by `recover` | It was known only to the store before a move, which was not asked. | Every node in reach is asked. |
| An avoidable gap after a clock step | "No copy" only grew, so peers remembered it from a clock that had run ahead. | A stage is worked out afresh at each step, and peers keep the latest. It binds no vote. |
| An old site's copy lost to a gap | Failed fetches from before its restart still counted. | In the backlog a site that was away starts afresh. |

One of our fixes opened a hole. To keep a planned move from turning viewers away, an unadmitted store was allowed to
answer the freshness question. If two stores miss the move, they go on deciding while it says "no votes". We found that
by reasoning; a fault written for it did not, in 35,000 seeds. Such an answer now counts only beside its predecessor's.

## Holes in promise 5

| What a seed showed | Why | Fix |
|---|---|---|
| Ballot 89 after a few seconds | Two leaders heard each other only through the third site, and each outbid a ballot whose leader was "not live" at once. The design's stagger assumes that proposers hear each other. | Only the first ballot starts at once. From round 2, everyone fetches. |
| A site whose bytes could not be fetched kept the lead | It was first in the order, and its prepares reset the others' timers. | A site that fails to deliver is not promised to, and a fetch under way counts as failing. |
| Then two sites ignored each other for good | That fix never forgave. | Success or time forgives, and such a site still counts as an acceptor. |
| The window never completed | Its oldest slots had become backlog, with 10 s of patience. An edge may trail by three slots, and a channel may have ended. | The live range covers both. |
| Gaps took over three segments | 1.5 for the deadline, 1 for a third site that talks, 0.5 for a first in line that did nothing. | 0.5 for the third site, and a quarter of the wait for a gap's ballot. |
| Viewers got 503 with two sites healthy | The question was relayed only if two stores looked dead. A lossy or misconfigured one looks alive. | A question that failed is relayed. |
| A leader did not fetch what its one promise bound it to | It planned with a peer that talks but does not hear. | A promise in hand goes first. |
| `recover` never ended | It waited for silence, and live outcomes kept coming. | Only older slots count. |
| A slot stuck after `recover` | Peers held the forgotten record and tried to fetch what it named. | A record from a new incarnation replaces the old. |

## A store's clock took five tries

The design gives a store the encoder's clock: follow each newer frame, and believe a jump after a run. But a store sees
uploads, not frames.

1. A segment sent whole shows a first frame 2 s late and a last on time, so no run ever formed. The clock now sees only
   the newest frame of each tick.
2. A short copy is closed up to a segment after its last frame. It dragged the clock back, and the deadline with it. We
   damped steps back to 1/16. Then two late short copies in a row bore out a jump, so we ignored them.
3. Copies that were refused during a jump were sent again and broke the run. We skipped those that did not advance.
4. After a jump back, the resent copies were *ahead*, and now hid the live ones. We marked refused slots.
5. After a restart the marks were gone. Each patch had assumed that a run is consecutive. The store now keeps its last
   16 doubted frames and believes any two that lie on one line. That replaced 3 and 4. Two retries can still lie on
   one line by chance, so a frame that is ahead and agrees with the host's clock is believed at once.

What remains cannot be fixed at one site: uploads that are steadily late look like a source that is behind. Such a site
is not healthy in the sense of promise 5, and the simulator excuses it for the time.

## What the simulator missed

- **A wiped site that votes on old slots passed 50,000 seeds.** It needs a disk lost in the 20 ms after a decision, that
  message lost too, and the other two sites apart. Faults that wait for a message, and take envelopes in flight with
  them, found it at seed 29,561. A fault that sets the whole scene finds it within 400. Without the bugs put in on
  purpose we would have trusted the clean run.
- **A viewer held behind an undecided slot.** The audit's crash loop gave 6.2 to 6.5 s. The edge was on time, which was
  all that we checked; but a request waited for the highest *voted* slot, past a gap still to be decided. An answer now
  also says whether the store has left out the very next slot, which every newer window needs. A store that keeps
  restarting also counts as silent. The same audit run then had a worst gap of 4.2 s, and the simulator checks waiting
  viewers.
- **One subtle bug is still not found:** counting that "left out" answer for a later edge passed 50,000 seeds. A unit
  test guards it.

Changing the code changes what a seed does, so an old seed that passes proves little. We went by the count of failures
in fresh seeds: 160 in 5,000, then 16 in 50,000, then 6 in 100,000, and a few more each time that the faults got sharper.

## Resends after a restart

One seed in about 100,000 was late after a restart, such as 31,014,295 at 0f5fd34. We had blamed the store-wide wait for resent
slots. That seed's trace showed another cause: a resent frame put a clock with no anchor in doubt, which stopped all expiry for 3 s, and
the wait for the third site then began again. A theme with every store killed and crash loops made the kind common enough to count.

| Change | Failures in 20,000 seeds of that theme |
|---|---|
| None | 45 |
| A track waits for its own resends, or for its turn behind others. Doubt covers only slots newer than the frames that raised it. | 16 |
| The wait for the third site runs from the deadline. A frame further behind than an earlier one does not prolong doubt, and one that repeats a time is ignored. | 0 |

A plain wait of 1 s for each track would turn media into gaps when an encoder takes longer than that to go round its tracks. So we had
the store count rounds, and give up on a track that had sat out more than two. That lost media at scale, and is gone: see [overload.md](overload.md).

The new fault changed what every seed does, and about a million more runs found these:

| What a seed showed | Why | Fix |
|---|---|---|
| Late at a cold start, with 1 s segments (3 seeds) | Copies turned away for want of an init segment came again at a steady pace, and passed for a jump back. | Their frames do not set the clock. |
| Two stores waited for each other's admission for ever | A store that had once forgotten met a new channel, a move and a lost disk. `recover` passed both over. | It says that it forgot, so `recover` acts on it. The simulator's operator runs that a second time. |
| A slot stayed undecided | A vote named a copy that then went bad, while a new store abstained. | The same, after 30 s. |
| Late after a move, in a partition | A move changed a new channel's first tenure, and the new store learned only from its first offer that it needed admission. | Peers tell it before the channel starts. |
| An avoidable gap; late | The source jumped back while stores were down. The encoder then sent nothing, or only retries of slots still to come. | It uploads a repeated slot again, and retries a slot only once the source has passed it. |

Two failures were the simulator's own. The long run's source drifted by 300 ppm, which passes `max_source_skew` after 111 hours,
so no encoder could start; its drift now stays within 90 s. And two disks were lost 100 ms after a decision whose message took
117 ms, which gave two outcomes after `recover`, as the manual warns; it now waits for the slowest link.

## After a source jumps back

500,000 fresh seeds, with prefetches simulated, had two failures. In both the source had jumped back 13 s, which left open slots beyond
the horizon, where a store neither spoke nor listened.

| What a seed showed | Why | Fix |
|---|---|---|
| An avoidable gap (97,247,612) | One store had given up on a slot before it noticed the jump, and never took that back. A new store, which had had no uploads and was still ahead, counted it 6 s later. | A store answers "no copy" for a slot beyond its horizon with "still waiting". |
| 503 for over two segments, with two healthy sites (97,073,333) | One site's vote stayed undecided beyond the horizon while another site was down, so no packager could prove that it was current. | A slot with a vote stays in play. |

A model that had not written the code then found that **the simulated operator was kinder than the command.** It recovered stores that
`lockstep recover` passes over. With one that acts only on stores that ask, 5 seeds in 100,000 stalled for good: a store in a standoff asked
only if it had once forgotten. The same review found that a store asked, wrongly, while its peers were working through a long backlog, which would
have led an operator to the one step that risks two outcomes. And in seed 92,097,502 a damaged votes log left a ledger naming a file that was
gone; such damage now starts a scrub of everything.

## Three million more seeds

About a third of them had the themes of moves, restarts, jumps and flapping links boosted by hand. The first row is a hole in safety that had been there from the start.

| What a seed showed | Why | Fix |
|---|---|---|
| **Two outcomes after `recover`, with every node in reach** (122,196,986) | A store kept a peer's offer from before that peer lost its disk. The recovered peer offered other bytes, so ballot 0 had two values, and any two votes in a ballot counted as a decision. | A record from an earlier incarnation is dropped. Votes that clash neither decide nor bind. The model now forbids a clash. |
| An avoidable gap (122,273,215) | A site said "no copy" and then got late frames. The leader missed its offer; the third site had heard it, and promised anyway. | The third site promises once it has the copy, or has given up. Ending that wait at the deadline, as we first did, left sites with no input unprotected. |
| A vote for a gap just after a pause | The store acted on "no copy" from the old end of its socket. | A gap is proposed only on a live peer's promise. |
| A store did not follow a jump back for 8 s or more (121,010,126, and a boosted seed) | Live slots were taken for retries, or for repeats of what had just been resent. | Only slots that were turned away, and older ones, are retries. A repeat counts beside another slot's frame. |
| The floor passed the live window (150,192,005) | After a jump back, the edge is at a hole far below the newest outcome. | The floor stays a window below the first hole. |
| Late at a channel's first start (160,100,813, and a boosted seed) | A site with no encoder waited a segment for its own init segment, and encoders then sat out their back-off. | The wait runs from when a peer's was first heard. An accepted upload ends the back-off. |
| An archived segment stayed at one store (52,748) | A restored disk named a bad copy, and the scrub leaves archived ones alone. | Any store that forgot scrubs everything. |

One failure was the checker's: it took the copy that an abstaining store lends for an offer (150,112,679). One is not fixed. In 160,046,714, at `f225e8a`, the only store that
knew a listed outcome lost its disk, the packagers restarted, and the other voter had been moved off the channel. `recover` then had nothing to adopt, and a viewer went back. The manual lists that risk.

## With the mark of a pause

| What a seed showed | Why | Fix |
|---|---|---|
| **Two outcomes, with no `recover`** (210,282,647) | Two stores of one site each took a new channel's first seat on trust. | See [seats.md](seats.md). |
| A segment stayed at one site (170,060,996) | Two stores that forgot in turn each counted on the other. | See [catching-up.md](catching-up.md). |
| A day's backlog was decided at 170 slots a second (170,165,253) | A store whose clock was 13 h behind took 24,000 slots for live ones, and nothing joined them again. | Runs that stand alike are joined whenever they are stepped. |
| An avoidable gap (190,244,144) | A site that was distrusted when its init segment came never offered it. | It does once it is trusted. |

Four more were about the mark itself; see [pauses-in-dash.md](pauses-in-dash.md).

## With ranges in the live window

| What a seed showed | Why | Fix |
|---|---|---|
| A gap was late (70,352) | A store with a full disk refused three slots. Their retries came at a steady pace, and it took them for a source 4 s behind. | Any refused upload counts as a retry when it comes again, as those that waited for an init segment did. |
| Two outcomes after `recover` (17,612) | The checker's fault. A store sent a row, and lost its disk before the row or the outcome reached anybody. The manual gives up such a slot, but the checker counted a row as listed once it was sent. | A row binds `recover` once a packager has heard it, or if a store still knows it. Each row is also checked as it arrives. |
| A playlist never began (64,418) | One site abstained on the first slot, and the third had no input and a clock 36 s behind. It learnt later slots' outcomes, but ignored the offer for this one as beyond its horizon. | A slot before one with media is in play, and the site does not wait for its own copy of it. Our first version passed the seed but threw each fetched copy away, which only a unit test showed. The second also let short uploads mark slots ahead of the clock, and a review turned that into an avoidable gap. |

Another model reviewed that change of the checker. It agreed that the old check was wrong, and found that our first version had dropped the case of the store that still knows.

## Load, and media that a site still has

A review switched off queue detection, or every fetch limit, and no verdict changed in 2,000 seeds. Drills meanwhile lost media in ways
that 100,000 clean seeds had not shown. There were two causes. Nothing cost any time, and the gap check asked nothing of a site that was not
healthy, though most losses happen when no site is.

| Question | Options | Chosen, and why |
|---|---|---|
| How to get load | Hundreds of channels in every seed; a few that stand for many | Both. A seed with hundreds took up to 30 s, so they are 0.1% of seeds. In 4%, 6 to 21 channels carry the processor costs of up to 2,400 tracks. |
| Sizes | Charge only the link for real sizes; tell the store too | Tell the store. Our first version did not, so the store's byte limits saw 2 KB where the link carried 2 MB, and could not work. |
| When a starved process is healthy again | When its queue is short; when the fault's own backlog is done | The second. The first would excuse a store that overloads itself, which is the fault that we were looking for. |
| Links | Lossy envelopes; connections | Both, by seed. The store's design assumes only the first, and the second adds blocking behind a lost packet. |
| The issue's table | Random faults; fixed scenes | Both. The general check must allow for any mix of faults, and a scene can demand no gap at all. |

**Wrong guess: load alone would find the losses.** With the old checks, the old store passed all 355 seeds that starved or paused stores, and all 88 with load.
What found them was `checkKept`: a site keeps a slot if its disk or its encoder has it, whatever state its store is in.

The store here is the one before the redesign, with inits already named by digest.

| Kind | Old store's failures |
|---|---|
| Two sites keep the slot, and it becomes a gap | 32 in 2,500 ordinary seeds |
| An old slot that only one site witnessed becomes a gap | 31 in 2,500, with the scene that is made for it |
| Every host slews | 7 viewers went back in 2,500 seeds. As a fault of a few seconds it found none in 1,500, so a tenth of seeds now slew throughout. |
| Reads of both logs fail for a while, at one site | 28 of the 105 seeds that had it: 11 freed a copy too soon, and 16 took the votes log for damaged |
| The same at every site | 58 of 83, of which 43 freed too soon |
| Stores lose their processors for 10 to 14 s | 12 of 100 |
| The same for 25 s, with little to spare afterwards | 100 of 100 |
| Every store is down for 25 to 100 s | 100 of 100 |
| A store that keeps restarting has the only copies | 100 of 100 |
| Stores restart in quick turns | 63 of 100 |
| The only holder is away as the others return | 90 of 100 |
| A site returns empty-handed under load | 8 of 100 |

The scenes of small disks, and the habit of whole segments with late video in a crowd, were not run against the old store.

### What the new checks found in the new code

| What was seen | Why | Fix |
|---|---|---|
| **Media listed under the wrong init segment** | An encoder restarted with a new one. Its store then came back from an old disk, which remembered the earlier one as the encoder's. | A remembered init segment counts only once witnesses have been heard, and never after the store forgot. |
| **A gap, with intact copies at all three sites** | A copy that could not be read for a moment made its site say "no copy". | The site waits. |
| **Two sets of voters** (the model) | A move was called off, and two peers took the two files in opposite order. Only clocks kept that from happening. | Claims carry terms. With three terms, 1,151,419 states are clean. The tests search two. |
| Two cluster files in force for good (by reading, to model it) | Two changes had one number. | Files are totally ordered. That protocol is not in the model. |
| A viewer was turned away at a channel's end | Each new file, whatever it changed, put the seal off by a lease. | Only a new end does. |

### Do the rules about load now change verdicts?

| Switched off | Scene | With the rule | Without |
|---|---|---|---|
| Every fetch limit | A site returns empty-handed, and only links are short | 0 of 80 late | 5 of 80 |
| Putting off old uploads | Stores at 30% of their processors catch up after 25 s | 0 of 24 | Found at the 19th seed |
| Doubting an old disk's init segment | Its own | 0 of 100 | 50 of 100 wrong |
| Counting only running time | Stores lose their processors | None | None in 600, so this is not a planted bug |

### What the redesigned store still fails

**Overload can keep itself going.** Stores lose their processors for 25 s. If steady work takes 60% of a processor, they were still late a minute
later in 42 of 48 seeds; at 45%, in 9 of 24; at 30%, in none of 24. In one such seed a store then sent twice the records and made 2.5 times the fetches that it
does when steady, so being behind does make more work. No slot became a gap. Those figures are from just before old uploads were refused more slowly. After that change the
scene at 60%, which allows only the least time that a window's work takes, was late in 21 of 24.

A site that returns empty-handed to busy processors is late in 3 of 60 seeds: finished fetches queue for over a second, and the two sites outbid each other.
We tried one byte window for all classes of fetch, and it was no better (12 of 150). `pending.go` keeps both scenes out of ordinary runs.

## A second look at the checks

Another model, which had written none of the product, read every replaced test and swept fresh seeds while the redesign went on.

### Allowances that were wider than their reasons

| Allowance | What was wrong | Now |
|---|---|---|
| Four windows' work for `recover` under load | It hid a fault: see the first row of the next table. | One, as everywhere |
| 1.5 segments for an encoder that makes no statements | It was given even if that site was the one that was down. | Only for the healthy pair |
| `wait_for_site` after corrupt media | It was added to the whole recovery. | Only while an undecided slot has no readable copy |
| Freeing under pressure | Any store's pressure excused all. Nothing checked the live window. | The store's own, and never the last copy inside the window |
| A disk may overflow for 3 s | It was added for one seed. | None. The two scenes passed 1,200 seeds each. |

Two checks had never applied. Every site counted as unsure of the plan, because no link has been sound for long when a cluster starts. So a wrong end or
ladder passed. And a lost disk's refill was outrun by the floor: after a minute there was nothing left to refill. We saw both only because
a planted bug went unfound.

### Faults

| What was seen | Why | Fix |
|---|---|---|
| `recover` never ended under load | Every 300 ms it asked every node about every open range. That starved the store, so its running time stood still. | Ranges that touch are one question. |
| **A gap after `recover`,** with a copy at the survivor | The store dropped offers while it had no grant, and then wrote the survivor off before they were repeated. | It keeps them. With the row above: 19 of 100 seeds of `recover under load` failed, then 0 of 100. |
| **Gaps after two sites were down for up to five slots,** while the holder was away | Complete copies on both sides made the outage look like a drop-out that the pair had seen. | Only a store that ran through the slots has seen them. The scene went from 167 of 200 to 0 of 400. |
| **An encoder that sends its init segment once lost a site's slots at every restart** (by reading) | The doubt about an old disk was a 412. | The copy is saved, and only its delivery waits. We rejected holding the request's bytes back: not every encoder waits for an answer. |
| **A store could not start** (2 seeds in 10,000) | A wrong epoch met a damaged votes log. Salvaged copies outlived the wipe of their channel, and wrote records for tracks that were gone. | A wipe drops them, and nothing is salvaged across timelines. |
| A healthy pair's gap was 2 s late | Overdue slots went by the slowest live peer's round trip. One that is cut off one way stays live for 2 s, with a round trip that grows as fast as time. | We took the quickest peer that can vote. Then the rule went altogether: see [overload-feedback.md](overload-feedback.md). |
| The first DASH Period after a pause was late | It needed a slot just before the window, which waited for the third site. | That slot is live, if unmarked media leads from it into the window. |
| Late at a cold start, with no statements | A short copy came late, and a track that was never heard got its whole wait from then. | It gets a deadline. |
| A channel never ended | Three late moves lay around its end. The store that could join a seal was not the one that was told. | A seal is shown to whoever says that the end is due. |
| **A gap that two encoders owed** | An old owner that missed its handover gave up its own slots with those it stood in for, and abstained. Beside it, a site that had given up 20 s before decided alone. | It keeps its own. And beside an abstainer, the third site must be written off now. |
| A channel neither ended nor went on | One store sealed and lost its disk. The other two were waiting to join that seal. | They stop waiting when its store has gone or forgotten. |
| An ended channel's last slots were 20 s late | After a pause, stores believed a statement as old as the pause, and no other followed. | Such a statement does not set the clock back. |

**One fault is not fixed.** A store loses its disk just after it carried a handover, while the third site is cut off from the new owner. It learns the old
owner's name from that third site, and unseats the new one. Each then needs the other's admission, and publishing stalls. It is seed 60547 of `-focus 'pause every store'`
at e8d3a7b. We have not tried whether `lockstep recover` ends it.

Three failures were the simulator's own. A starved process slept on after the fault had ended, which also excused it. Guests were asked for one
channel a second, and dropped the first before the last was asked. And bytes that a store had refused counted as a survivor of two lost disks.

### Planted bugs

Over a dozen were not found within 500 or 600 seeds. More random faults would have thinned out the others, so most got a scene, in `scenes_rules.go` and `scenes_stages.go`.
Two got a check instead: a vote needs another site's promise, and must keep the latest earlier vote of the two. Writing the scene for the mark of a pause is what found the drop-out fault.

### 300,000 fresh seeds were not clean

At 1e0c5e4, 23 of 300,000 failed, though the last 60,000 before had all passed. One had two outcomes and one an avoidable gap. Three waited for admission
for good, seven others never recovered, and eleven were late. Most of those that we read need a move and a store that forgot.

| Seed | Why | Fix |
|---|---|---|
| **700056549: two outcomes** | A group's move was stuck, and the operator ran `recover`. The new stores seated themselves by the file, while two old ones went on standing in. | A stand-in that hears a peer recover gives up its undecided slots. One that is out of reach does not, which is a risk of `recover`. |
| 700084998: a segment stayed at one site | A store that forgot had the old owner's name from a peer that missed the handover, and asked only that store. | Repairs also try the store that the file names. The seed then failed on an admission. |
| 700152003: a slot stayed open | Its only copy was one of 500 suspects. A restart ended the scrub's hurry, and it tried four a second. | Suspects on the disk hurry it again. |

We did not diagnose 700169435, where a guest lacks a whole view after a group's move. The 300,000 were not run again after these fixes.

## Where it stood at the first release

With the store of `2553653`, seeds 1 to 100,000 are clean, as is the ten-day run, and each of the 29 bugs is found. Of 100,000 fresh seeds one failed, and one more of 300,000 on the commits just before.
Both fail with the store of `19562e6` too. One is 270,024,106, in the table below.

**The other, 290,000,715, loses media and is not fixed.** A channel is added, and moved before it starts, while a third site comes back with an old disk. The restored store and the new one both abstain on its
init segment, so one vote is all that it gets. Every upload is then refused, but the three sites still agree on gaps. We have not tried whether `lockstep recover` ends it.

The large model was clean at `8f589a7`, and its rules have not changed.

Before that, 1.7 million fresh seeds on four commits had twelve failures. Seven are fixed. The other five cost time and no answer. Of those, only 200,283,553 failed on `19562e6`, but a change of timing
draws another run from a seed, so that does not show that the others' causes are gone.

| Seed | What it shows |
|---|---|
| 190,359,339; 210,295,338; 270,024,106 | Two stores whose time is ahead decide gaps more than a window beyond the edge. No answer can then show that the edge is current, and viewers get 503 until the source comes near. |
| 200,283,553 | The source jumps forward and back while every store is down, at a channel's start. Stores stay three slots behind it for 10 s. |
| 220,278,429 | After a jump back, an ended channel's MPD waits for a slot that the source has still to pass again. |
| 210,011,757 | With 1 s segments, a silent source and a flapping link, a gap is late for a waiting viewer. |

Expect more, at about one seed in 300,000. The simulator has only a few channels, so it [misses what only load brings](falling-behind.md#what-went-wrong).

## The model

`test/model` stores states exactly and searches breadth first. A round adds three ballots to ballot 0.

| Rounds | Digests | Disks lost | Leases | States |
|---|---|---|---|---|
| 1 | 2 | 1 | no | 17,870,793 |
| 1 | 1 | 2 | no | 17,208,614 |
| 1 | 1 | 0 | yes | 1,830,678 |
| 0 | 2 | 3 | yes | 2,031,882 |

All have the floor and the freshness question, and none has a violation. Together with four smaller bounds they took 12
minutes and 6.3 GiB. Leases with both higher ballots and lost disks were not searched. The "left out" answer, which is about two slots,
is left to the simulator.

Five smaller protocols are restated and searched apart, each with its rules left out in turn: ends (16,732 states), handovers, giving up copies (189,202),
archives' identities (764) and shared manifests (890). Restating one took minutes, and found the fault in handovers before its code had landed.

## The second large sweep

After those fixes, 300,000 new seeds were started on `ec69f08`, from 900000000, with a fifth of them on channels with parts. One batch of
7,500 ran out of time before its end. Thirteen seeds failed, and none had two outcomes. Only the first was looked into.

| Kind | Seeds |
|---|---|
| A distrusted site's pictures were published. Only its own store applied `distrust`, and it had missed a file that made the distrust longer. [Mended](changes-of-plan.md#distrust). | 1000900257133 |
| An avoidable gap, where the copy was at a store that had joined in a move | 900124227, 1000900284568 |
| A store waits for admission for good | 900001039, 900014699 |
| A slot is never decided | 900064438, 1000900266968, 1000900289550 |
| A slot is not freed in time | 900198068 |
| Late | 900051704, 1000900252212, 1000900253948, 1000900263930 |

### What they were

Moves, admissions and distrust have their own entries. The rest, with four seeds left from the first sweep, were five kinds.

| Seeds | Why | Fix | Measured |
|---|---|---|---|
| Never decided, and not freed (4) | Nothing was stuck. While live bytes crossed, a store let 1 MiB of backlog be under way, which is 1 MiB for each round trip however fast the link. A minute's outage then took minutes. The unfreed copy shared a file with that backlog. | Bytes on the wire queue nowhere, so they do not count. | The new scene "a long backlog crosses long links": 6 of 120 failed, then 0. |
| Late while stores restart in turn (1) | A starting store led a ballot that it could not vote in, and the one site that could vote waited for it, and died. With parts, a store also sat out 2 s for leases that cannot last over two parts. | The site that may vote leads. The wait is the channel's longest lease. | Both together, with parts: 4 of 5,000, then 0. The first alone mends the seed. |
| Late as a site returns empty-handed, with parts (5) | The returning store's processor is the limit. It fetched the whole window and three segments more at once, and its peer repeated 850 offers five times in 5 s. | See [short-window.md](short-window.md) and [overload-feedback.md](overload-feedback.md). | |
| A channel neither ended nor went on (1) | One site sealed at one slot and another at the next, each on a different peer's word, and the third died. Either seal may have been joined, so neither can yield. | We looked for a rule that breaks the tie. Each one was Paxos with a part missing, so an end needs ballots. | |
| A move, and a disk lost during its handover (1) | As the other seeds with moves. | | |

**A fresh seed found a vote for an avoidable gap** (1101003667). A jump back cut a slot short at all three sites, and the stores followed the jump before they had agreed on a gap.
Twelve seconds later the source passed the slot again. The old short copies still ruled it out, so two sites said "no copy" while the new ones were arriving. A store now
forgets a short copy of any slot that its feeder says has not begun.

### What a seed costs

A seed took 0.33 core-seconds on the rented machines, and we hoped for several times less. On a workstation it took 0.057, and the profile is flat: allocation 17%, parsing envelopes 13%,
the queue of events 9%, and nothing else over 7%. The checks are under a tenth. Most of a run is the product's own heartbeats and ticks, and fewer of those would test another product.

| Change, on 250 seeds | Core-seconds |
|---|---|
| None | 15.3 |
| Fingerprints worked out once, an envelope parsed twice and not three times, a queue without calls or pointers | 13.4 |
| The same, built with a profile | 13.5 |
| The same, collecting at 400% or 1,600% of the live heap | 15.3; 13.0 |

The encoder really did format and hash each channel's settings five times a second. The collector ran under a limit of 512 MiB, which a few overlapping seeds of hundreds of channels can fill.
That is our guess at the batch that ran out of time. One such seed, with a backlog that never ended, took 154 s to replay. The limit is gone.

## The third large sweep

Rolling sweeps of 10,000 seeds ran beside the redesigns of moves, overload and the first window.

| What was seen | Why | Fix |
|---|---|---|
| Late after every store was down, under load, with parts | The encoder put a slot behind its whole backlog once it was a window old. Stores wait for a window and three segments, so the first window lacked its oldest slots until it had slid past them. | The encoder counts as stores do. A new scene went from 9 of 200 to 3, and to 0 of 400 once stores also told encoders what to send first. |
| A gap while a store kept restarting | The simulator's own: an upload that its store died before reading was never reset, as a kernel would. | It is. |
| Late, with every slot decided (3 in 10,000) | Slots were skipped for a short window, whose first edge then waited for a deadline, or for a source that had jumped back. | Slots are skipped only when that edge has a copy. |

Then 300,000 fresh seeds ran on `13b43d7`, before that last fix, from 1400000000, a fifth with parts. **They were not clean: 24 failed.** None had two outcomes, lost media, took a viewer back or
stalled for good. All were late, but for one needless skip. They took about 0.15 core-seconds each, where the same kind of machine had needed 0.33. The profile above explains only a little of
that, so most is probably the memory limit.

| Kind | Seeds | Still failing at `837bcc1` |
|---|---|---|
| Skipped slots and a source that jumps | 1400011764, 1400114797, 1400123079, 1400123666, 1400191639, 1400264601, 1400291295, 1001400044936, 1001400096918 | None |
| Stores come back with little to spare | 1400025046, 1400157066, 1400192080, 1001400073408 | The last three |
| A pair meets again under load. In the two that we traced furthest, the lead track's offer waited 3 to 6 s for the skips, and its bytes crossed only then. | 1400061007, 1400097887, 1001400085905, 1001400105907, 1001400187479 | 1001400085905, 1001400187479 |
| A store in a crash loop starts a ballot that it cannot vote in, and the healthy pair promises to it | 1400110782 | Yes. Since then a site promises only to one that takes part. |
| Every site has moved, and the source jumps | 1001400258969 | Yes |
| Not diagnosed; most have a sick site | 1400114286, 1400153836, 1001400123954, 1001400266448 | None |

A seed that passes on a later commit may only have drawn another run. The 300,000 were not run again.
At `a895412`, whose dice differ, 1 of 25,000 fresh seeds failed: 1600203206 is late under load, after the stores had been starved.

Two more tries failed and were taken out. A starting site that never leads while a peer can vote left "stores restart in quick turns" late in 3 of 2,500 seeds, against 2 without. Forgiving
failed fetches only after a restart did not mend 7760000485 at `837bcc1`, where the only holder's link comes and goes and a gap is late.

[late-slots.md](late-slots.md) has the causes of these, and which are cured.

## The fourth large sweep

300,000 fresh seeds ran on `3c6bdf4`, from 1700000000, a fifth with parts. **Sixteen failed.** None had two outcomes or an avoidable gap, or took a viewer back.
Three batches with parts also reported that they never reached the story of cluster files, which such seeds do not play.

| Kind | Seeds |
|---|---|
| A store crashed. It remembered a stream by its site, and ended it after that site's seat had passed to a store that its file lacked. It now remembers the store. | 1700016039 |
| An operator's undo was lost, which could have let a shorter retention stand. It is mended; see [changes-of-plan.md](changes-of-plan.md). | 1700032149 |
| Freed 3 and 14 s too late. One store alone had ingested for 100 s, and its backlog crossed no faster than it had been made. Why is not known. | 1700068510, 1700091694 |
| Late; not diagnosed | 1700013361, 1700026446, 1700060621, 1700068636, 1700098496, 1700190009, 1700221838, 1700223927, 1700288091, 1001700004769, 1001700107055, 1001700253358 |

## 35,000 seeds during the round of fixes

35,000 fresh seeds ran in batches of 5,000, while the last fixes were landing. **Four failed.** None had two outcomes, lost pictures or sound, took a viewer back or crashed.

| Commit | First seed | Seeds | Failed |
|---|---|---|---|
| `5644fa9` | 2100000000 | 10,000 | None |
| `5644fa9` | 1002100010000 (parts) | 5,000 | 1002100013551: late. Two sites return from a power cut, and the third is paused 3 s later. Not diagnosed. |
| `e706d4e` | 2100015000 | 5,000 | None |
| `bc0c217` | 2002100020000 (subtitles) | 5,000 | 2002100021124 and 2002100023700: an avoidable gap in subtitles |
| `393737c` | 2100025000 | 5,000 | None |
| `bdd8df3` | 1002100030000 (parts) | 5,000 | 1002100031160: late for a viewer. Not diagnosed. |

In both gaps, two sites lack the subtitles and the third site's input is a second late. The two give up 100 ms after the pictures are decided, before its offer comes.
Promise 4 does not cover subtitles, but the checks demand it of them too, and we left that so. Seed 2000000000164 with `-focus 'every disk full'` is alike: its only copy was
ingested in time, and offered 370 ms later. That focus also found [refused subtitles that were given up](bugs/refused-subtitles-given-up.md).

**Four earlier seeds seemed to leave a segment at one site** (9202154, 770001792, 1820001136 and 1820001763, at `db25387`). We suspected the scrub. In each, the channel had ended, and
the slot was in two archives and past the retention, so no store needed it. The check had not learned that such a channel is emptied. With its change in `a722d71` alone, all four pass.

**Three of the 64 planted bugs were no longer found.** One had relied on gaps before the deadline, and now has a scene with old slots. One was hidden by a second rule, that an archive's
report may go back, and is now planted ahead of both. One made a seed panic before another broke a promise, so the search now goes on after a panic.

## 100,000 seeds after the fixes of `recover`

They ran on `56ab3ab`, from 3100000000, with neither parts nor subtitles. None had two outcomes, lost a saved segment, took a viewer back or crashed.
238 were [late while `recover` held slots](bugs/hold-keeps-live-off-a-window.md); a seed ends at its first violation, so the rest of those runs was not judged.
Three more were [late](bugs/rare-seeds-late.md), and one had [an avoidable gap](bugs/jump-back-within-a-slot.md).

## Two sweeps after the fixes of when a slot is given up

The first, on `f6b2c45`, ran 15,000 seeds with parts and 15,000 with subtitles, and was stopped after about 55,000 plain ones. Twelve failed, apart from those that wait for `recover`'s hold.
It found [a slot that stayed open](bugs/reprieved-site-never-heard-again.md) and [a gap that outran a loan](bugs/gap-ballot-outruns-a-loan.md), which are fixed.

**One of them reported two outcomes, which was [the checker's mistake](bugs/absent-taken-for-a-second-outcome.md).** In seed 3400023870, a store decides the lead track, which shows that another track is absent, and dies before it says so. Its peers decide a gap for that track.
Back again, it answers "absent", which overrides any vote by design, and no row can list the gap. The checker expected to hear the lead's outcome first.

The second ran on `1cc386b`: 70,000 plain seeds from 3500000000, 15,000 with parts from 1003500100000, and 15,000 with subtitles from 2003500200000. None had two outcomes, lost a saved segment, took a viewer back or crashed.
226 were late while `recover` held slots, three were [otherwise late](bugs/rare-seeds-late.md), and one [lost a slot of subtitles](bugs/lone-subtitles-given-up.md).

A third ran on `1c3460a`: 70,000 plain seeds from 4100000000, and 15,000 each with parts and subtitles from 1004100000000 and 2004100000000. None had two outcomes, lost media, took a viewer back or crashed.
240 were late while `recover` held slots, and six [otherwise](bugs/rare-seeds-late.md), of which one [is fixed](bugs/nearly-full-pair-stalls-at-a-gap.md). One left slots open for minutes after a move, which is fixed too.

A fourth ran on `6be89d1`, in the same shares from 5100000000, 1005100000000 and 2005100000000. 222 were late while `recover` held slots, four [otherwise](bugs/rare-seeds-late.md), and one had [an avoidable gap](bugs/windows-far-end-given-up.md).
Those five fail at the same moment on `57fe28e`.
