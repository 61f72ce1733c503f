# The only copy is at a store that restarts

With ten drills at once on eight cores, `restarting-holder` lost one slot on all 24 tracks. The holder's process took half a second
to start, and about a second more to lend its copy; on idle cores it lends 0.1 to 0.5 s after it starts. It was killed again with both peers'
fetches under way. They listed a gap 3.4 s after the slot's end, when promise 5 allows 6 s, and the holder was back at 3.7 s.

## What was wrong

We first suspected the newest changes to the store. Writing the story as a test of three cores showed three old rules instead.

| Rule | Fault | Now |
|---|---|---|
| An absent site's time runs from when it last could vote | One that keeps restarting had none left at the deadline | A site that was heard after the slot's end has Patience from the deadline |
| Failed fetches count against a site for 3 s | Those that its death broke made it "failing" when it came back | They are dropped once it is seen to have gone |
| A lender that is failing is no lender | It was not asked again, though a failing site that has offered is | It is asked, but holds up no gap |

The first alone did not save the test's slot: the holder was back in time, and nobody asked it.

The price is that a true gap comes up to 1 s later, if the third site died between the slot's end and its word on it.
A holder that cannot deliver within the deadline and Patience still costs a gap. Waiting longer would break promise 5.
With eight of these drills at once on eight cores, two still had a gap. In one the holder was killed again before it had finished starting,
and was away for 4.8 s. In the other it ran for 1.4 s and delivered 21 tracks of 24. The judge blames both, since it gives a store 1.5 s from its launch.

## Not kept: a site that returns waits 10 s for a slow holder

[many-small-channels.md](many-small-channels.md) has gaps that a returning site agreed to while the holder was live and slow. We let it wait 10 s
for slots from before its return. One simulated seed of 600 was then late: the silent site had a wrong epoch, and would never speak.
From outside, that site and a slow holder look alike. And once the site is back there is a healthy pair, for which the design lets time win.

## The judge excused starved encoders

It took a paused or starved encoder for one that made no copies, and so once passed 3,335 gaps. Such an encoder has every frame
unless its socket overflowed, so the drill now reads the kernel's count of drops. With none, the site owes its copies. Time wins only
while another site's encoder is at work. We first counted such a site as unhealthy, which excused the freeze below, and took that back.

## A hung encoder was worse than a dead one

With one site dead, a second's encoder stopped but connected, and a drop-out at the third, the edge stood until the encoder woke: 9 s in the audit,
and a minute at most. The second store would not say "no copy" for a feeder that might only be slow. The missing fact was whether the slowness is
everywhere. A peer that says "no copy" and does not shun itself has an encoder that is on time, and then the store says so too, at the deadline.
Once the slot is three segments late a gap buys nothing, and it waits as before.
