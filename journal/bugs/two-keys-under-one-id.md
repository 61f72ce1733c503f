# A key server that gives two sites one id with different keys can get both published (a limit)

**Found by** a model's reading of the code. It has not been seen in a run. Players keep a key by its id, so they could not play the slots of one of the two. Regions still agree, and nothing is clear.

**What it takes.** The server replaces Lockstep's random ids by its own, and gives one of them two keys. Two sites ask for one period, as when the server is slow.
A slot is then decided with one answer, and another slot with the other, before its voters have learned the first outcome.

**Fixed in part.** Two sites' answers for different periods were not compared at all. Now every store drops the later set, unless an outcome names it, and asks again. `TestTwoStoresDoNotBringTwoKeysUnderOneIDTogether` shows that.

**Not fixed** within a period. A voter could refuse a key once it has voted for another under that id, but two that differ would then stop the channel while the third is away.
Stores ask a server that replaces ids twice, and refuse it if it contradicts itself (`TestAServerWhoseOwnIDsChangeTheirKeysIsRefused`). That misses one that does so seldom.
Neither would make such a server usable, since its licences have one key for the id, and no store can tell which.

**Why it is a limit.** A second model has checked that last point. In one run the licences have the first key, and in another the second. Stores see the same in both, so any choice leaves segments that do not play in one of them.
They settle on one key as soon as they hear of both, and `status` names the server's fault until the period has ended.

**Test.** `TestStoresThatAreGivenTwoKeysUnderOneIDSettleOnOneAndSaySo`
