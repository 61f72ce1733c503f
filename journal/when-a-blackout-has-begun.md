# When a blackout has begun

## Problem

The API must name a blackout's first segment, and every later one must have it. But slots are decided in any order, by any two voters, and a store may miss a change of plan for days.

## Options

| Option | Verdict |
|---|---|
| Report the first slot that is decided with it | Wrong. The next may already be bound without it, or be decided by the two stores that have not heard. |
| Decide a new voter set, as a change of tracks does | Right, but each blackout would seal the channel and take a round of its own. Not built. |
| **Two voters vouch for it** | Chosen. No slot waits, and a channel with no blackouts pays one byte a message. |

## Why it holds

A store takes a peer's offer, promise or vote on the lead track only once it knows blackouts as new as the peer's. A value is first chosen either from two equal offers, or by a leader that has one promise.
So take two voters that know of a blackout, and a slot on which neither had bound itself before it knew. One of them has a part in any value of that slot, which therefore has the blackout.

Each voter waits until the slots on which it had bound itself are decided. It then reports the segment from which its ledger has the blackout without a break, and the control log records the later of two such reports.
A voter reports only what it has synced, and only while it has promised nothing about the next voter set. Its later promises carry the blackouts, and so does the news of that set.

A report holds up to the end that the voter knew, so voters [report again for a later `until`](bugs/unheard-until-called-done.md).

## How it was checked

The simulator holds every slot to each report, while stores miss plans. In 7,000 seeds with all its faults, none broke a report. With the rule for stale offers taken out, seed 325 showed a slot in a blackout, and with peers' plans ignored, seed 28 did.
600 seeds did not notice three other omissions: the wait for bound slots, the refusal of a part whose plan was lost, and the blackouts in the news of a voter set.
The first two have unit tests. No test needs the third, since new voters also hear of blackouts in other ways.
