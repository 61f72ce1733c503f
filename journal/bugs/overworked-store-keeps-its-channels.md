# A store that is overloaded by its own work keeps its channels (open)

**Found by** a model, in the logs of [a run on 73 machines](../groups-on-separate-machines.md#a-stall-that-the-move-did-not-cause). While a site was away, one store fell behind, and channels were up to 80 s late.

**Cause.** A store is left when it is dead, sick or slow. *Slow* is measured so that the store's own load hardly shows, and this one read at most 6% stalled. Its disk was not found sick.
Nothing in its report says that it is behind. With three sites the other two hide that. With two, every slot waits for it.

**Not fixed.** In the simulator, such a store is left and live recovers once its report says that it stalls. So a report of its backlog may be enough, but two things need a run on separate machines first.
A move with notice needs the store's status, which this one did not give in time. And all its channels would go to stores that the site's loss has made busier too, which may overload them in turn.

**Test.** `TestAnOverworkedStoreIsRelievedWhileASiteIsAway` is marked.
