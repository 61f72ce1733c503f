# Chores once in a slot

**Problem.** With 1,000 small channels, the stores were back [about a second too late](straight-path.md#measured) after two sites' pause. Chores were 18% of the core, at nearly four rounds for each channel-slot.

**Decision.** A steady channel that has decided all that has ended does its chores once in a slot. In between, a look finds that this still holds, and orders the next slot's streams.
A channel with evidence, or with a hole below its newest outcome, is never at rest. A first version missed both.

## The seed that held it up

One seed of `TestManyStoresTogetherRefillASiteAtLittleCostToLive` lagged 755 ms, where 425 is allowed. The fault was older than this change, which only moved it into the time that the test watches.

A store that has lost its disk gets its seat back about a second after it starts. It must then wait 2 s for leases that its site may have given. But it called itself ready 2 s after its *start*, so routes came back to it a second early.
It offered, its receiver voted, and the slot waited for its own vote.

Now it ejects both peers while it waits, as a store with a stalled disk does, if they can decide without it. A slow pair of sites is preferred to such a store.
We played that test's story with twelve other seeds and moments. These are the worst lags, in ms.

| | In the first 3 s, which the test leaves out | Then, until all is refilled |
|---|---|---|
| Before both changes | 634, 584, 581, 462, and eight up to 329 | 714, 472, and ten up to 305 |
| After | Up to 329 | Up to 355 |

**Wrong guess.** We first blamed the bytes that must cross when a route turns late in a slot, and ejected only while the store was starting. That hid most cases. The vote's time gave it away: in each trace it came 2 s after the new voters.

**Seen on the way, and left.** With that first rule, one slot lagged 515 ms in the middle of a refill. Repairs made heartbeats uneven, four stores hedged against peers that were well, and their streams queued on the same links.
No run of the final rule showed it, but nothing prevents it. Waiting out the longest recent silence before a hedge removed it. That was not kept, since its cost in a real loss was not measured.

## Measured

Two clusters ran side by side on 32 cores, each with 1,000 small channels, spread epochs and two cores a store. Two stores were paused for 20 s, and the judge watched for 14 s more. No run had a gap.

| | Bad slots, of 7,400 to 10,700 | Time stolen after the pause, % |
|---|---|---|
| Before; the first cluster | 2,717, 4,393, 4,078 | 0.3, 14.5, 15.0 |
| Before; the second, started 2 s later | 229, 2,026, 3,920 | 0.3, 4.8, 14.4 |
| After; the second | 0, 0, 0 | 0.1, 0.1, 7.7 |
| After, with the change below; the first | 212, 225, 0 | 0.0, 0.1, 5.4 |

The older build met more stolen time, so only its first runs compare fairly. The second cluster did better with either build. **So the target is met in four runs of six, and has no margin.**

## What failed

In a profile of the seconds after a pause, making [huge pages](huge-pages.md) took 6.5% of the stores' samples. So we joined only ranges that had also been full 4 s before. The last row shows no gain, and it was left out.
The next largest parts of the core there are the general rules' steps, at 38%, and sorting the encoders' backlogs, at 10%.
