# With encoders that differ, stores that have little to spare pass three segments when a site is lost

**Found by** model-run loads on separate machines: up to 57 s with 400 real-size channels, and 27 s with 4,000 small ones. Three later runs of 4,000 were late too.

**How it shows.** In the simulator, a site dies while steady work takes a share of each store's processor. At 50% no slot was late. From 60% some moments of death give over 6 s, and at 70% most do.

**Cause.** One was [routes through the dead site](late-slots-routed-through-dead-site.md), which is fixed. What is left has two parts. The survivors fetch half as much again.
And a slot's steps wait in one queue with a burst of uploads, for up to 2 s each, so its route runs out and a ballot adds four more steps.
A slot that both survivors lack also waits until the lost site is presumed down, 10 s, since stores that are behind do not let time win (seeds 3100025885 and 2000009104855). Giving it up sooner would lose what a starved site still has.

**Tried.** A fresh wait for a late slot's new route, and a shorter silence before routes turn: neither cured it. [Earlier tries](../replies-and-arrears.md) include longer waits.

**Closed by** [sharing out overload](../backlogs-and-priorities.md). A store that is late takes only the uploads that it is to send, so two survivors save no more copies than each of three did.
Votes no longer wait behind a burst of uploads, and a route whose sender has offered no longer runs out in a queue. At 80% the worst lag fell from 18 to 26 s to about 5 s.
The simulator's processor changed with the host: it had one queue, and now takes uploads, fetches and messages in turns.
Channels with evidence, and outside encoders, still upload at both survivors, so their stores need [room for that](../../docs/performance.md#sizing).

**Not shown.** The runs on separate machines were not repeated, so it is not known how much of their lateness this explains. One machine has neither their links nor their slow neighbours.

**Test.** `TestStoresWithLittleToSpareStayOnTimeThroughTheLossOfASite`, and `TestStoresThatAreHalfBusyStayOnTimeThroughTheLossOfASite`.
