# A fast feed that loses every second picture passes for half the rate (open)

A model found this by reading, while it fixed [repeated losses](feed-repeated-loss-published.md). The test shows it; it has not been run on real processes.

**Cause.** When every second picture of 48 Hz or more is lost ahead of a remultiplexer, the steps are those of a whole feed that shows each picture twice, as 720p does with film or
with 25 Hz material. After 15 such steps the site takes its slots for complete. A feed of any rate whose headers state none passes likewise, once it has lost pictures evenly for that long.

**Considered.** Holding every step against the stated rate would find it, and make lasting gaps of those whole feeds at every site. Telling them apart needs each picture's own count of
repeats, or its order count, which are not read.

**Test.** `TestEverySecondPictureOfFiftyIsMissed`, marked as expected to fail.
