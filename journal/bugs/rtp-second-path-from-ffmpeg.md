# A second RTP path made gaps of every segment if the sender was ffmpeg

**Found by** a model-run test of feeds on real processes. Each datagram of a 15 Mbit/s feed with B-frames came again 100 ms later.

**Cause.** [A late repeat](rtp-port-shared.md) was known only by a timestamp that had just passed. ffmpeg gives all of a picture's datagrams its presentation time, so a repeat's can equal the newest or be ahead of it. Two such repeats began a new count.

**Fix.** A checksum is kept for each sequence number. A datagram that matches it is a repeat, if its timestamp is near the newest. The checksum alone was tried first, and held up a capture that was played in a loop.

**Cost.** 256 KiB for each RTP input, and a CRC of each datagram. The time was not measured.

**Tests.** `TestASecondPathCostsNothingWhereTimestampsAreOutOfOrder` and `TestACaptureThatIsPlayedAgainIsNotTakenForASecondPath`.
