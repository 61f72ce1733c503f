# Routes return to a store whose stalls are short (open)

**Found by** a model, in the simulator, after [a run on 73 machines](../groups-on-separate-machines.md#the-tail-was-one-slow-store-and-no-packager).

**Cause.** A store that is stopped for 60% of the time, in stalls of 2 to 40 ms, is never silent for long. It looks well once routes have left it, so they return when its ejection is over. Each return makes a few slots up to 2.4 s late.

**Not fixed.** The ejection doubles each time, and the store's channels move if its site has a quicker one. To keep routes off, its peers would have to hear its own measure of its stalls. [Longer stalls](../overworked-stores.md#routes-and-a-store-that-stalls) do keep them off.

**Traced further.** Most of the 2.4 s is the simulator's. Its fetch fails after 1 s if the peer is paused at the instant that it begins, where a real one waits out the stall. With the time stolen instead, the worst slot of the test took 460 ms.
A store that such stalls put over 60 ms behind now [stands aside](../doing-less-when-behind.md). The test's store has next to no work, and so stays under that.

**Test.** `TestRoutesStayOffAStoreWithShortStalls` is marked.
