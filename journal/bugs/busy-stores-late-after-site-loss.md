# With encoders that differ, stores that have little to spare pass three segments when a site is lost (open)

**Found by** model-run loads on separate machines: up to 57 s with 400 real-size channels, and 27 s with 4,000 small ones. Three later runs of 4,000 were late too.

**How it shows.** In the simulator, a site dies while steady work takes a share of each store's processor. At 50% no slot was late. From 60% some moments of death give over 6 s, and at 70% most do.

**Cause.** One was [routes through the dead site](late-slots-routed-through-dead-site.md), which is fixed. What is left has two parts. The survivors fetch half as much again.
And a slot's steps wait in one queue with a burst of uploads, for up to 2 s each, so its route runs out and a ballot adds four more steps.
A slot that both survivors lack also waits until the lost site is presumed down, 10 s, since stores that are behind do not let time win (seeds 3100025885 and 2000009104855). Giving it up sooner would lose what a starved site still has.

**Tried.** A fresh wait for a late slot's new route, and a shorter silence before routes turn: neither cured it. [Earlier tries](../replies-and-arrears.md) include longer waits.
A host that takes votes before uploads has not been tried.

**Not shown.** The runs on separate machines were not repeated, so it is not known how much of their lateness this explains. One machine has neither their links nor their slow neighbours.

**Test.** `TestStoresWithLittleToSpareStayOnTimeThroughTheLossOfASite` is marked. `TestStoresThatAreHalfBusyStayOnTimeThroughTheLossOfASite` holds the load that works.
