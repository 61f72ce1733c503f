# One meaning for each word, and one way for each job

## The problem

A review of `c35a30af` found five meanings of "spare", and several of "hold" and "witness". It counted eight ways to move a copy
between sites, nine to know who holds one, and six words for handing a channel over. It judged that merging those would
bring the store to about 21,000 lines. The store had 28,282 when this work began, and the product 180,924. Sizes leave out tests.

**The aim was missed.** The words were settled, and some logic is now written once, but none of the four large mechanisms was merged.
The store ended 67 lines longer, since naming conditions cost more than merging saved.

## The words

Stored formats, the API and metrics keep their names, such as `spared_until`, `held_up` and `holds_back`.

| Word | It now means | What else it meant, and the word for that |
|---|---|---|
| Spare | Capacity that is not in use | An **unneeded** copy, which is left unread. An **optional** repair. An **alternative** to a spent offer. A **reprieved** site or archive. |
| Hold | What keeps a recording. A node also holds what it has. | A recovered store **abstains**. A slot is **blocked** by an overdue span. A request is **parked**, or is a **long poll**. A feed is on **probation**. |
| Witness | A node that remembers how far a log had got | Mending has **observers**, an incident **reporters**, and a clock **references**. |

"Hold" still means a delay in the encoders, the drill's faults and the judge, and in HLS's own `HOLD-BACK`. Comments still use "hold up" and "to spare someone" as plain English.

## What was merged

| Job | Before | After |
|---|---|---|
| Begin a fetch | Votes and repairs did it in one way, and late copies in another | `Scheduler.begin` |
| Name a copy, or a copy with its slot | Two types for each | `late.Copy` and `slots.Held` |
| Find a channel's first undecided slot | Five loops | `FirstUndecided` |
| Ask whether slots lack an outcome | Nine copies | `LacksOutcome` |
| Ask whether live still needs a range | Three copies | `IsAged` |
| Wait for a site's other nodes after a start | Two copies | `awaitsStarters` |
| Name the other sites | Arithmetic, wherever it was needed | `Site.Others`, `Site.Third`, `Only`, `Without` and `AllSites` |
| Sleep until a context ends | Five functions | `timeline.Sleep` |

Nothing read half of `OnTimeSites`, the gap rule's `Suspect`, `ReportedBelow`, `deliveredAt` or the media log's two counts of reads. They are gone.

| Step | The store's lines | The product's |
|---|---|---|
| Merging and deleting | -68 | -55 |
| Naming conditions, and putting a voter's moves first in `vote.go` | +135 | +147 |

The store's lines with four or more conditions fell from 236 to 183, and those with five or more from 59 to 26.

## How we know that nothing changed

The simulator folds every envelope and its time into a digest. A scratch build wrote that down for each run of the whole suite,
before and after. All 2,372 runs were the same. After the last edit, so were 600 fresh seeds of all kinds.
Digests say nothing of the hosts, or of branches that the simulator does not reach. Those edits were read by hand, and have the unit tests.

A busy machine could not time `BenchmarkSlot`, so Cachegrind counted its instructions: 30 rounds less 10, with the collector off.

| Millions in a round | Before | First draft | After |
|---|---|---|---|
| Encoders alike | 148.2 | 150.3 | 146.3 |
| Encoders differing | 82.6 | 83.4 | 82.3 |

The first draft was slower because a named condition is worked out even where the chain would have stopped before it, and a `paxos.Record` is large to copy.

## Wrong guesses

- **That coverage would find dead rules.** The unit tests and the simulator between them run all but 174 of the store's 10,597 statements.
  The rest are mostly guards, bounds and reports. One function among them had no caller. [rules](rules.md) had already removed what does not matter.
- **That logic was written twice.** A search for five shared lines finds almost only lists of constants and fields. `deadcode` finds 17 functions
  that the program never calls, and tests or experiments use those that we looked up.

## What was left, and why

These were judged by reading. None was built, since each changes what a store sends or keeps, and would need a long run of faults.

- **One transfer queue.** Every fetch already goes through one scheduler. Its five lists of repairs wait for different things: a turn, the other repairs, a peer's answer,
  room on a link, and a retry. One heap would need a field for each. Streams and hedges are for bytes that have no digest yet.
- **One table of holders.** `Holders` is stored, and makes a site answer for a copy. `shown` is a hint, `Lent` and `Lost` are of undecided slots, and a departure
  is a promise. They differ in what may be freed on their word, so one table would need the same distinctions.
- **One wait.** `gaprule` is the only place that gives a site up. `supply` waits for an encoder, `evidence` for a better copy and `route.go` for a
  sender, and each has its own bound.
- **One handover.** Only the voter set says who votes. Inheriting, a legacy and an outgoing voter each serve a case in which the old store is dead, the
  channel has ended, or the move is late. `earlier.go` and `legacy.go` could share their asking, which might save 30 lines.

## What stands in the way

The store's size is its behaviour. To lose 7,000 lines it must do less, and each candidate is something that the manual promises or old disks need.

| Candidate | Lines | What would go |
|---|---|---|
| `late` and `latecopy` | 1,370 | A gap's media in clips |
| `evidence` and `comparison` | 1,360 | Choosing the best copy |
| `catchup` | 430 | The short window after a pause |
| Shedding, departures and `loans` | 500 | Going on with a full disk |
| `membership/upgrade.go` | 130 | Opening the first release's disks |

All of them together are about half of the way. Deciding a row in one instance would replace the lead track's rules, but needs a new format.
