# Error correction, reports, late repeats or a stray packet on an RTP port made gaps

**Found by** a model-run test of published field reports. With error correction on the port, none of eight segments aired.

**Cause.** Any datagram that was not MPEG-TS in RTP was passed on as a bare stream, and so was the next. One packet from far behind began a new count.

**Fix.** An RTP stream drops all else, until eight datagrams show that it has become bare. A new count takes two packets in a row, as in RFC 3550. Those whose timestamps are up to 2 s behind are repeats, since a second path brings them in bursts.

**Cost.** A sender that [restarts](restarted-rtp-sender-held.md) with packets that a second path could have brought is held until they differ, or for 4,096 packets. None is lost.

**Tests.** `TestWhatSharesAnRTPPortCostsNothing` and `TestRTPIsPutInOrderAndItsLossesAreKnown`.
