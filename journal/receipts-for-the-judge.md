# The judge goes by what each site received

**Problem.** The judge took a frame that the simulated source had sent for one that had arrived. When the network dropped 30% of the datagrams for three seconds, it blamed 237 of about 900 gaps as avoidable. That is the signature of the 19,101 at 10,000 channels, though it does not prove their cause.

| Option | Why not |
|---|---|
| Ask the stores whether their copies were short | The product would excuse itself. |
| Read the hosts' counts of dropped packets | They stayed at zero, since the loss was on the way. |
| Excuse any datagram with no receipt | An encoder that hangs or reads slowly would be excused. |
| Compare counts every 50 ms | One lost datagram would excuse all of that encoder's channels. |

**Choice.** The reader of the encoder's socket names the datagrams that it gets, before the encoder sees them. Its receipts also count those named before, and those that the kernel dropped. The source excuses a datagram only if later ones reached the same life of the encoder, and more are missing than those counts explain.
The reader runs in the encoder's process, so it is independent of the encoder's logic, but not of its binary.

**Cost.** Up to 20 small datagrams a second for each encoder, or one for each 128 that it gets, and the source copies what it sends until that is receipted.

**Test.** `TestOnlyWhatTheNetworkLosesIsExcused`
