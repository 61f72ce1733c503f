# Which of the store's rules matter

## The problem

The store was to have half of its 75 rules. After [the redesign](told-not-guessing.md) it had 68 by the same way of counting,
in which a rule is one constant, or one heuristic with its constants, and the scrub, the logs and HTTP's limits are left out.
That entry says 59: it lacks ten later ones, and still has one that trunks replaced. Nobody knew which could go.

## What we did

A scratch build had 87 switches, each turning off one rule or one clause of one. With each off we ran the unit tests and 300 or 600
seeds, and compared every seed with itself: its verdict, whether anything changed, and its gaps, lag, ballots, fetches and messages.
In 22 further runs, 200 seeds played the scene that was written for the rule.

- **Random seeds noticed one switch:** a deadline of a quarter segment, in 2 of 1,000. Scenes noticed three more, and unit tests 37.
- **About a quarter changed three seeds or fewer,** so that a clean sweep says nothing about them.
- **The simulator judges promises, and most rules are about speed.** It allows three segments of lag, so it cannot see a rule that saves 500 ms.
- **The rules against starvation cover each other.** With running time off, the rule that a statement speaks only of slots that were over still holds.

So a sweep cannot show that a rule is needless. We deleted one only where we could also name the rule that covers it.

## Deleted

| Rule | Covered by |
|---|---|
| Half the wait for a ballot whose leader is out of reach | The whole wait. A leader that dies in mid-ballot now costs up to 0.5 s more. |
| From a second round, every site fetches | The back-off, which leaves the slot still for long enough |
| In the backlog, a site that was away is forgiven its failed fetches | `wait_for_site`: failures no longer write a site off for an old slot |
| A receiver blames a sender for a slow fetch | The sender blames the receiver after the same wait, and either shuns the pair |
| No repairs in a store's first second | A repair with no peer to ask is tried again after a second |
| Every fourth round of repairs goes against the hint, and four of eight by the cluster file | One clause for both: a repair that fails asks the next store. It also mends one that kept asking the same holder of two. |
| The last three old ranges are merged as they age | Ranges are joined as they come into play |

Only the last is a whole rule, so that makes 67. Four more came meanwhile: the short window, waiting for a starved feeder, expecting a slot again after a jump back, and a link's headroom.
Without the first five, 15,000 fresh seeds were clean. With one site's links throttled
and differing encoders, lag at p99 was 615 and 634 ms, against 627 and 608 with them.

## Kept

"Test" is a unit test, and "new" one that was written now and seen to fail with the rule off. "Nothing" means that the rule
stays on reasoning or on an earlier measurement. Numbers are the design review's.

| Rule | Without it | Noticed by |
|---|---|---|
| Deadline (1) | Gaps of late copies | Seeds; test |
| Horizon follows media and votes (2) | A site whose clock is behind takes no part | Test; nothing for `Passed` |
| Saved offset (15) | A store that restarts unfed has the wrong time | New test |
| Short copies count, but not early (16) | Gaps 7% later; gaps before their slots end | Seeds' figures; new test |
| Uploads alive (25) | A gap of a slot that is arriving | Test |
| Waiting for the own copy, or a match (26, 49) | 12% more fetches, for 9% less lag | Seeds' figures; new test |
| Pauses; running time; a feeder's time to connect (28) | A starved store blames others, or sets its clock back | Test |
| A statement speaks only of slots that were over | Gaps after starvation | 1 of 200 of its scene; test |
| Copies that are owed but refused | A fetch waits for a copy that cannot be taken | Nothing |
| Echo; a flapping or restarting peer buys no time (33, 34) | Gaps wait for a site that never settles | Nothing |
| Silence after a stuck write (35) | A hung disk's copies are never made up for | New test |
| Starting once every witness is heard (36) | Late in quick restarts | Half of its scene; now a planted bug |
| Presumed down (38) | Each gap waits for its deadline while a site is down | New test |
| Drop-outs; a pair's time together (39, 41) | A lost frame holds `start=` for 5 min; a starting site's media is given up | Test |
| The window as it was when two sites met | Old media becomes gaps | 1 in 20 of its scene; now a planted bug |
| Taking back having given up; slots that hold up a Period; `overlooks` (45) | Avoidable gaps; a late MPD | Test |
| A ballot's wait: by place, short for gaps, growing (51) | Leaders outbid each other; late gaps | New test |
| No new ballot after a vote | Ballots multiply behind a slow peer | New test |
| Failing, forgiving, and trying a failed site again (53) | Two sites ignore each other, or the only holder is written off | New test |
| Who fetches, and when any may (54) | Needless bytes; a late slot | Test; new test |
| Marks of a pause (55); fetching ahead (56); early loans | Needless ballots; a slow return; a gap | Test |
| A repair asks each store in turn (58) | A copy is never found | Test |
| Answers at risk (65), and to a clock that is ahead | A gap after one lost message | Test |
| Fetch classes, trickle, newest first, hush (68, 71, 72) | Old bytes delay live ones | Test |
| Old ranges, helpings, the byte window's growth, opposite ends, crowded outboxes (66, 70, 72, 75) | Work and queues grow with lateness | Nothing |
| Routes, and a new route's own time | 77% more ballots and 10% more lag | Seeds' figures; test |
| Shunning the late and the stalled; stepping in | A sick site delays every slot | Test |
| Lapses for silence and queues; unfed sites; when to pardon | One slow slot for each channel | Only drills: [lag-through-a-loss](lag-through-a-loss.md) |
| Being behind: slower repeats, paced fetches, longer routes, crossed outcomes | Stores do not catch up | Only its own scene: [overload-feedback](overload-feedback.md) |
| The comb in an answer | 503 after a source's jump | Test |

We did not switch off the rules of seats, recovery, reserves and the host (4, 17, 18, 47, 48, 57, 74), or those that only set a pace (37, 50, 59, 60, 69).

## Wrong guesses

- **That routes cost media.** With them off, 300 seeds had 7% fewer gaps, three standard errors. In 1,500 fresh ones the difference was gone.
- **That a deletion had made the cluster late.** Two drills had slots 6 s late. They shared a busy disk, and stalled together before any fault began.

## Reading found more than switching

- A store that reopened an unreadable votes log without stopping kept only its closed media files. Its newest copies were lost.
- An unreadable copy that its store had not yet offered was joined to the range of lost slots before it, and became a gap with them.
- Only `EIO` made a copy suspect. File systems and devices report damage in other ways too, and those copies were never repaired.
- Three alarms counted slots where they meant segments, so a channel with parts raised them too soon.

## Lines

The store without its logs and tests had 11,072 lines, against the 7,671 that were asked for. This work did not lower that.
We looked for groups of files that could be packages. Only the accounting of media files had a narrow interface, and is now
`space`. Shedding, the scrub and repairs each read and change the ledger, the peers and the archives' reports, so an
interface would have been as wide as the code. `doc.go` maps the files instead. Neither `deadcode` nor a search for repeated lines found anything to remove.
