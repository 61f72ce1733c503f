# With one link cut and the third site far away, channels stood still for seconds

**Found by** a model-run test of real processes. Only the link between two sites was cut, and the third was 150 ms from both. A third to a half of the channels stood still for 4 to 5 s, again and again.

**How it shows.** In the simulator, with encoders that differ and 150 ms each way, 59 of 60 runs had a slot over 3 s late, and the worst was 9.9 s. It was the channels whose order puts the far site last.

**Cause.** The far site hears both others, and did not know that they cannot hear each other. Two things followed.
It ejected both for being slow, and then took the route between them for as good as any, so it streamed nothing. And once one of them led a ballot, it left the fetch to the other, which stood before it in the order and could not do it.
Meanwhile those two outbid each other through it, with ever longer waits.

**Fix.** A site's status says which sites it is not in touch with. No route joins two that both say so, and the third does not leave a fetch to either. In the same 60 runs no slot was 3 s late, and three passed 2 s.
On real processes, in one drill of each build with 12 channels, the worst lag fell from 6.4 s on `01d3ce3` to 1.8 s, and the bad slots from 12 to none.

**Cost.** One more status for each channel when a site has been lost for a second.

**Test.** `TestSlotsAreDecidedInTimeThroughAFarSiteWhileTheLinkBetweenTheOthersIsCut` fails without the fix.
