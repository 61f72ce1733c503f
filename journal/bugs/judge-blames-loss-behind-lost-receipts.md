# The judge called gaps avoidable when receipts were lost along with frames

**Found by** a model tester, who traced 48 such gaps in a run of 10,000 channels.

**Cause.** A lost [receipt](../receipts-for-the-judge.md) says how many datagrams it named, but not which. The source put that number in one pool, and spent it on the oldest missing datagrams.
So frames that were really lost just before counted as delivered, and the doubt fell on later ones. What was left in the pool could also hide a later loss. The count of a socket's drops had the same fault.

**Fix.** A lost receipt explains only the datagrams between the two receipts around it. If exactly as many are missing there, none is excused. If more are, one at least was lost, nothing says which, and all of those missing are excused.
A socket's drops explain no datagram that it had read before. The source's sockets also hold more receipts.

**Test.** Four more cases in `TestOnlyWhatTheNetworkLosesIsExcused`.
