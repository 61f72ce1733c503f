# Suspecting a dead site sooner

## The problem

The worst slot of a site's loss is the one in which it dies. That slot waits 200 ms for suspicion, and then for a whole segment to cross a link.
A prototype that halved the timers took 50 to 70 ms off p99.9, but every run of it with 1,400 small channels collapsed. Its rig was over 90% busy, so the cause was never named.

## The options

| | For | Against |
|---|---|---|
| 100 ms for every peer | Two constants | A store that is held up for 100 ms in each burst turns all its routes in each burst, and is ejected for it |
| A heartbeat outside the core's lock | A long turn is no silence | A store that cannot get its lock cannot vote either, so the route should turn |
| Heartbeats every 30 ms | A shorter silence means something on an idle link | More messages for every store. With spread epochs a link is never idle |
| **As soon as the peer's own record allows** | Overload lengthens the wait by itself | No gain on a machine that is often held up |

A store remembers the longest silence that each peer has come back from in the last 5 to 10 s, and suspects it after one and a half times that, within 90 and 200 ms.
It waits the whole 200 ms if either store says that it is overloaded, if the peer is just back, or if the third site is silent too.
So it does beside a tiebreaker: in one simulated run, a silence of 163 ms was suspected, and 325 segments later went there.
An early suspicion ejects nobody. One that proves wrong is not tried again for 20 s, which doubles. So at worst a store makes one more mistake than before in that time.

Two facts need no timer:

- **A connection that ends** is a suspicion at the next tick. That covers a crash and a restart, though not a loss of power.
- **A complete copy passes a growing one on a trunk.** When routes turn, all that has been made of every slot must cross, which is a third of a slot of the whole store's bytes. With spread epochs only a tenth of it has viewers waiting.

Copies in reserve are also looked at straight after the tick that may have turned their route, and no longer by a timer of their own.

## What it gained

The simulator has twelve real-size channels on one epoch and links of 2.5 times their bitrate. It has no trunks or connections, so this is the timer alone.
Each cell is the worst lag in ms for a death at that time after the slot's end, before; after.

| Site | -160 | -80 | 0 | 80 | 160 | 240 |
|---|---|---|---|---|---|---|
| 0 | 403; 401 | 459; 421 | 737; 515 | 727; 687 | 439; 433 | 381; 381 |
| 1 | 381; 373 | 529; 411 | 623; 599 | 611; 611 | 565; 537 | 333; 333 |
| 2 | 289; 269 | 601; 583 | 703; 685 | 619; 613 | 347; 325 | 251; 251 |

The worst moment gains little there, since the hedge already hid most of the wait and the link takes the rest.

On real processes, with the mix of [spare-copies-unread](spare-copies-unread.md), Brennan Point was cut off 110 ms after a slot's end. Each row is one run with no bad slot, and checkpoints were still under the lock.
The builds differ by that entry's changes too. **The targets of 430 and 500 ms with spread epochs, and 550 and 650 with one, are missed.**

| p99.9; worst, in ms | Before | After |
|---|---|---|
| Spread epochs, without the trunk's order | 1,065; 1,067, in a run that was already late | 614; 660 |
| The same with it, on a busier machine | | 539; 588, and 985; 998 as the site returned |
| One epoch, without the trunk's order | 894; 924 | 719; 1,263, with time stolen by the host |
| Ashford cut off at 40 ms, on a busy machine: `c35a30af`; the final build with spread epochs | 1,300; 1,300 | 1,189; 1,395. The death's own slot went from 1.3 to 0.7 s. The worst came 6 to 8 s later, and was not traced |

## Overload

`TestOverloadIsNotTakenForDeath` loads stores to 1.3 times their limit, at a start and at two moments of a calm cluster, and allows no gap.
It passes with the change and without, **and with the prototype's timers too.** So the simulator does not show that collapse, and the guards rest on `TestOnlyAPunctualStoreIsSuspectedEarly` and on real runs.

Those had small channels on ten epochs, and one run each. The new build also had [its spare copies unread](spare-copies-unread.md), and heartbeats of 30 ms.

| | Before | After |
|---|---|---|
| 1,400 on two cores a store, from their start, through a loss and return | p99.9 4,611 ms; 31 late slots; no gap | 958 ms; no bad slot |
| 1,500 on one core, which was 90% busy | 2,080 ms; no bad slot | 1,685 ms; no bad slot |

Two runs of the final build went further. With 650 channels on one epoch and all three stores on one shared core, they fetched half of what live needed, were up to 37 s late, and made no gap. The old build gave no verdict in the 110 s allowed.
With 2,000 channels on one core a store, about 1.3 times their limit, the cluster had not gone live when the rig stopped it at 30 GB of memory. **That run has no verdict and no control.**

## What failed

Heartbeats of 30 ms were built first. In the simulator they gained up to 100 ms more at some moments, and nothing at the worst. They also changed every seed's history, so that a count of rare events and a comparison
with 4 ms to spare fell on the wrong side of their limits. We took them out.

One seed of the recovery tests then failed for a file that was not deleted. The store had freed the copy in question, but the file also had copies above every store's low watermark.
The simulator now allows that, and only that. Why those watermarks were still 62 s behind live, with a retention of 24 s, was not traced.
