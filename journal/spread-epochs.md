# Channels do not all end a segment at once

**Problem.** Every channel counted from 1970, so all ended their slots at one instant. In a trace of 750 small channels, a slot waited 190 to 410 ms to be parsed, and a store was idle for most of the rest of the segment.
At real size the same instant filled the narrow links after a site's death. The vote itself took 1 to 6 ms.

**Choice.** With `spread_epochs`, a new channel is dealt one of ten epochs, which is written into its keys. No node's protocol changes, and `c35a30af` runs such a channel rightly. Only the setting waits for the gate, since that release cannot read it.

| Option | Why not |
|---|---|
| An epoch from a hash of the name | It needs no record, but a group's 20 real-size channels fall unevenly: with ten epochs the fullest has four or five of them, against two. |
| Dealing as a file is parsed | An edit of the file would move other channels' epochs. |
| Leaving real-size channels at 1970 | A prototype's p99.9 through a loss was 544 ms, against 440 to 455. |
| Rounding a dealt channel's `start` down | A time would then mean two things, or the plan's `start` would differ from the file's for good. So a channel may begin up to 1.8 s after an even second, and the manual says so. |
| Spreading under `up` by default | Four channels have no queue, and scripts rely on even seconds. It has a flag. |

## Dealing

A channel goes where it adds least to the squares of each epoch's shares: of tracks and of bytes at its three stores, and of bytes on the three links that it would use with any one site lost.
Only bookings that overlap in time and have the same segment length count. In a file the largest choose first. A member counts a dealt epoch at once, before the commit, or a crowd of requests would all see the same gap.
Members cannot see each other's, so ties go by the channel's name.

## What assumed 1970

- **A file or a request has no epoch,** so whatever brings a channel back from one had to find it. A fingerprint covers the epoch, and there are only ten to try. The plan has the fingerprints of deleted channels, and archives those of lost ones.
- **Matches that follow each other on one input** were refused, since one's last segment overlapped the next one's first. They now share an epoch.
- **A feed's `offset`** is measured from 1970, so such a channel is not dealt one.
- **Messages dropped the fraction** of a slot's time, and so named an earlier slot. One of them told an encoder the wrong epoch.
- **The lull** was the first channel's. With spread epochs, the scrub, the collector and repairs at full speed would all have fallen on three epochs' slots. A store now has a lull only if a third of its channels are in step, and otherwise does that work evenly.
- **Links were hushed before every slot's end,** which would now be always, so a background flow could never grow. They are hushed only for such a burst.
- Archives' workers already wait for their own channel's lull. Keys' periods, spans, leases and manifests count from the epoch, and needed nothing.
