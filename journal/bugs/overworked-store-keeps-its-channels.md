# A store that is overloaded by its own work keeps its channels

**Found by** a model, in the logs of [a run on 73 machines](../groups-on-separate-machines.md#a-stall-that-the-move-did-not-cause). While a site was away, one store fell behind, and channels were up to 80 s late.

**Cause.** A store was left when it was dead, sick or slow. This one's lock was full, while its processors were neither used up nor stalled, and nothing in its report said so.
It also gave no status in time, which a move needs, and its encoder made its work grow.

**Fix.** A store reports for how much of the time its lock is taken, and sheds channels to those that have time for them. [Overworked stores](../overworked-stores.md) has the rule and the other changes.

**Tests.** `TestAnOverworkedStoreIsRelievedWhileASiteIsAway`, `TestAnOverworkedStoreShedsWhatOthersHaveTimeFor` and `TestAStreamThatIsAnsweredLastsThoughItIsNotRead`.
