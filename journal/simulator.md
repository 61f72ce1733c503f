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

## Where it stands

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
minutes and 6.3 GiB. Leases with both higher ballots and lost disks were not searched. Moves, and the "left out" answer,
which is about two slots, are left to the simulator.
