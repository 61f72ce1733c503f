# Room to finish a span

## Problem

Deciding a slot takes room at two sites. Only archiving frees room, and archives take whole, decided spans in order. Disks that filled with later spans could therefore empty only by
[giving up a slot](bugs/exhausted-disks-give-up-a-loan.md), or [not at all](bugs/full-disks-stay-paused.md). The room kept for the first span was a number of files, about 25 s of media, and a span is 60 s by default.

## Options

Only the last two were built.

| Option | Result |
|---|---|
| Archive the decided part of a span | It needs new objects, reports and readers, and frees nothing after a partition, when nothing on the disks is decided. |
| Free the copies that two-site safety does not need | Stores did so already. |
| Finish one channel at a time, in a shared order | It would need less room. But stores that share different channels must agree on the order, and a channel that waits for a site would hold up the rest. |
| Only wait | In the simulator, 14 of 50 clusters that filled during a partition never recovered. |
| **Wait, and keep a reserve that later spans may not use** | All recovered. See below. |

## Why it ends

A copy is *held up* if an earlier span of its channel has an overdue slot that the store has not decided. The reserve is two copies of a span of every channel: the store's own, and the chosen one.

1. A held-up copy is written only if it leaves the reserve free. So such copies never take more than the disk less the reserve.
2. Every other copy is in a first undecided span, or before one. Those before can be archived, and a full disk then frees them.
3. So once the archives take writes, each store gets room for all its first undecided spans. It needs no other store's help for that.
4. Those spans are decided and archived. The next become the first, which only lessens what is held up, so the same holds again.

While the archives take no writes, live slots are not held up, and may use the reserve. Disks last as long as they did, and publishing then pauses.

The argument assumes these things. If one fails, publishing can stay paused until someone adds room, and `lockstep status` says that the disk is full.

- The disk holds six spans. The reserve is capped at a third, so that a smaller one still works while nothing goes wrong. `too_small_by` in its `/status` has the shortfall.
- While a disk is at its reserve, no other program takes that room, and no more channels start.
- Encoders keep near their declared bitrates. A third copy of a slot, and what is written before an earlier slot is overdue, come out of the three files beyond the reserve and out of moves.

## What else the simulator found

Its disks now refuse copies by the media log's own function. With the lender's store restarted during the pause, 5 of 100 runs still had a gap.

| Cause | Fix |
|---|---|
| A slot was given up to free room, though earlier spans were not archived | Only the next span to be archived counts |
| Disks at their reserve counted as a pair that saves slots | They do not, for held-up slots |
| A site gave up while it had no room for a loan, and that stood when the lender restarted | It does not give up |
| The lender's encoder sent one slot to a segment, since each loan is refused | A new request from the store ends the back-off |
| An encoder stopped counting as refused while it was still sending its backlog | It counts until it has stopped |
| A copy that came after the wait had missed its last call | It gets the usual time to be fetched |

With those, 1,000 such runs had no gap, and all emptied. Nor had 300 fresh seeds of each of four scenes, among them the partition.
Once two sites take every copy again, promise 5 holds, and a live slot that the third has not lent within 3.5 s is a gap.

**Wrong guess.** One run seemed to deadlock with room to spare. The simulated disk had answered 503, and only a 507 makes an encoder send its oldest slots first.

## On real processes

Three disks of 48 or 64 MiB filled while every packager was down, and two sites lost their input. Slots waited for room, and when the packagers came back every slot of the first track was served and the stores were healthy.
That held in three forms of the run. The build before this change passed all three too, so they show no harm, and not the fix. Its gap and its deadlock were shown only on a fake clock.

## Cost

With the default span, a disk is under pressure at 170 s of media from its end, and was at 80 s. While a span waits for an absent site, live is refused two minutes of media sooner.
