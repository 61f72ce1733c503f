# Votes queue on a link that loses packets (open)

**Found by** a model, in [measuring lossy links](../lossy-links.md#a-second-reading). With Reno and 1% loss, 400 small channels were up to 6.6 s late. At 10%, three channels of real size had 156 bad slots of 180.

**Cause.** Media is striped over many connections, but the votes of two stores have one. Its window falls to a few packets, and they wait in the sender's kernel. At 10%, even the stripes carry too little.

**Not tried.** Striping the votes.

**Test.** `TestVotesKeepUpOnALinkThatLosesPackets` is marked. It sends a thousand channels' worth at 3% loss, and after 5 s they were 2.5 s behind.
