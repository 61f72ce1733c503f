# Keeping a segment until two sites have it

## Problem

A store answers an upload from its own disk, and the manual called that saved. With one site fed, [a segment went with that disk](bugs/confirmed-upload-goes-with-one-disk.md).

## Options

They were weighed by argument, and only the last was built.

| Option | Why not |
|---|---|
| Answer 200 only at two sites | A site that is cut off would answer nothing, and an encoder that cannot resend would lose all of the outage. One that sends in turn would send each segment a round trip later. |
| Answer 202 for one disk | Nearly every answer would be 202, and an encoder that expects 200 would stop working. Lockstep's encoder already reads 202 as overload. |
| Leave the segment pending at the encoder | Stores wait for what is pending, and the encoder would send it again for as long as it stayed undecided. |
| **Answer as before, and say the rest in a header and in the replies to progress reports** | |

## What was built

- **One function, `track.custody`,** says whether a slot is lacked, received, saved or unneeded. The header `Lockstep-Custody` and the replies both use it.
- **Lockstep's encoder lists what it keeps** in the progress reports that it sends anyway. Any store may release a segment. Only the store that would be sent it can have it sent again, three times at most.
- **The slot counts, and not the copy.** Once another site's media is decided, this site's is of no use. For a gap, the late copy must be at two sites or in the archives.
- **Nothing is written in ordinary running.** A segment that is not safe three segments after its own goes to the spool as a spare, and leaves memory.
- **Spares never push out a segment that no store has.** Sharing the spool's one queue would have traded second copies for only copies in a long outage.

## Cost

No upload and no vote waits for any of this. These are from 100 small channels of six tracks on four shared cores, in two runs of 25 s for each build, in turn. The later build also [folds backlogs](folding-a-backlog.md), and repairs late copies.

| | Before | After |
|---|---|---|
| Cores for a store | 0.197, 0.197 | 0.206, 0.205 |
| Cores for an encoder | 0.109, 0.104 | 0.112, 0.111 |
| Mean lag, beside the first run's | 0, +0.7 ms | -0.3, +0.9 ms |

While its site was cut off, an encoder of 200 such channels had 600 spares a second to write. It went from about 0.15 cores to 0.29, and from 67 to 108 MiB in two minutes. The limit on spares ends that growth after about four.

## What is left

- An outside encoder that ignores the header is as exposed as before. Nothing at a store can help it: between the answer and the fetch, one disk has the only copy.
- An encoder that is killed loses what it kept in memory. That needs its store's disk to go in the same seconds, as when both share a host.
- After a restart, spares are sent again, since their files do not say that a store had them.
- What an encoder sends to a channel that is already archived is dropped on the first answer.
