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

No upload and no vote waits for any of this, so it adds nothing to the lag by design. While its site was cut off, an encoder of 200 small channels wrote 600 spares a second.

## What is left

- An outside encoder that ignores the header is as exposed as before. Nothing at a store can help it: between the answer and the fetch, one disk has the only copy.
- An encoder that is killed loses what it kept in memory. That needs its store's disk to go in the same seconds, as when both share a host.
- After a restart, spares are sent again, since their files do not say that a store had them.
- What an encoder sends to a channel that is already archived is dropped on the first answer.
