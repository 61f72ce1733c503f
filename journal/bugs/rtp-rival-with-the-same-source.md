# A second RTP sender with the same source number took the channel

**Found by** a model tester. Two senders at different addresses both left SSRC at 0. The second's programme aired and was recorded, and `status` said that all was working.

**Cause.** Any address with the holder's SSRC was taken for a second path. Two of its packets in a row then started a new count, beside which the first sender's were strays.

**Fix.** An address is a second path once it has brought the very packet that the holder has, or if it opens with the holder's next. Until then it is a rival like any other. It is named after 2 s, which is as long as a path may trail.

**Cost.** A second path is used up to 2 s after it first appears. A port with two such addresses keeps 512 KiB of checksums.

**Test.** `TestOnlyAnAddressThatRepeatsAStreamIsItsSecondPath`. It replaces a case whose second path brought other packets than the first, and so was a rival.
