# The slot before a window of gaps waits for an absent site, and holds up the playlist (open)

**Found by** the simulator, as the cause of most late runs in [a sweep of fresh seeds](../everything-run-again.md#the-simulator). It was not tried on real processes. The long wait of an ended channel is fixed in the plain case.

**How it shows.** An outage outlasts the live window. Two sites come back without its media, and the third stays away or keeps restarting. The pair decides the window as gaps in time, but no packager lists it.
A running channel comes back once its window has moved on, a few seconds after promise 5 allows. A channel that had ended in the outage has no later window, and waited for the third site, or for `wait_for_site`, which is 5 minutes. Nothing is lost, and no answer is wrong.

Ten of the 16 seeds have a window of three segments. Only the simulator has those, since a cluster file needs at least six.

**Cause.** A packager needs [the segment before its window](../breaks-from-neighbours.md#the-lead-in), since the first `CUE` tags follow from it. `c35a30af` did not.
The stores give up only the window's own slots for the sake of time. That segment is older, so it waits for the site that may have it.

**Fix for an ended channel.** If two sites lack the lead track of that segment and of the last slot, and the third is away, they make the last window [a short one](../short-window.md). Its lead-in lies inside the whole window, so they can decide it.
No more slots are given up than before, and no format or rendering changes. That narrows the rule that a short window needs a copy at its first edge.

**Cost.** That match's live playlist has three segments for good. Its `start=` playlists and recordings have the rest.

**Checked.** 600 seeds played such an end, with the third site back within 6 s, with or without the media, and often one more store restarted. In 248, with the fix and without it, the pair gave up a last window that the third site's encoder had kept.
The simulator's judge calls that avoidable, because it measures a slot's age from the present. The stores measure it from the channel's end, as `c35a30af` does, so that a last window stays live. With the judge doing the same for this trial, all 600 passed. The judge was not changed.

**A second reading,** by a model, found no fault in the fix. Those gaps are [a stated bound](../../docs/promises.md#when-time-and-media-pull-apart), and not a bug: the last window is live, and its only copy is out of reach.
It played 32 more such ends, with the judge as in that trial, 2 s segments and only the third site's encoder keeping the media. If that site's store was back within 1.5 s of the pair, there was no gap.
From 2 s on, the ten slots of the last window were gaps, and no older one was. Every track of each reached an archive as a late copy, which clips use.

**What is left.** A running channel is as late as it was. An ended one still waits if the pair has the lead track of the lead-in or of the last slot, or if a slot of its last window was decided before the third site went. Those cases come from reading the rule, and have no test.

**Not chosen.**

- The same short window for a running channel. It was built, and put four of the 16 seeds on time. But its edge cannot be voted on until the rest of the window is decided, which took 1.1 s more, and later slots waited too. One of 2,400 fresh seeds was late for that, which is more than it cured, and three of the store's tests failed.
- To let the stores give that segment up too. It was built with the lead-in and taken out, since it makes a lasting gap of media that would have come.
- To list the window without it. Regions could then give one segment different tags, against promise 3.
- To excuse channels that have no cues. Any channel may get one, and the absent site may be the only one that heard it.
- To have the pair tell packagers that no break was running. Nothing that they have stored binds a later ballot to that.
- To start a window a segment later if it opens with a gap. That changes what is rendered from the same outcomes, so it needs a new format version.

**Test.** `TestAMatchThatEndsInAnOutageIsClosedByTwoSites` fails without the fix. `TestARunningChannelsWindowDoesNotWaitForTheSlotBeforeIt` is marked.
