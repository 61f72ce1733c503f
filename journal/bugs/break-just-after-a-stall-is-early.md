# A break that fell due just after a stall was listed ahead of its picture

**Found by** a model's sweep of `TestSlotsAndBreaksAreThoseOfANaiveModel`, in 4 of 2,000 seeds. Those fail on `c35a30af` too. It was not run on real processes.

**How it showed.** A feed stalled for 3 to 4 s, and did not catch up. A break that was due up to a second after the stall was listed then, on the gap, and its picture aired a stall's length later. An end that was due then was early too.

**Cause.** A cue is stated again only once the feed has settled at its new delay and has a new anchor, which takes over a second. The slot could be decided before that.

**Fix.** An input that has slipped now reports itself as behind until it has that anchor. While no site has it on time, stores propose no start or end of its breaks beyond the picture that it had reached.
A cue whose picture comes during that wait is placed anew as well. Having each encoder move its own cues was rejected: a stall at one site would move a break that the others have on time.

**Test.** `TestASpliceThatFallsDueJustAfterAStallIsAtItsPicture`.
