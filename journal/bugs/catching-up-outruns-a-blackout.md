# A feed that caught up just as a blackout ended could air its pictures

**Found by** the model that had [stores hide moved pictures](moved-push-outlasts-a-blackout.md#stores-hide-those-segments), as a case that this left. A model tester then showed it on a fake clock.

**How it showed.** A feed was 6 s late from its start, and caught up 0.4 s before a blackout ended. Nearly 6 s of pictures that came during the blackout aired after it.

**Cause.** The voters had recorded no room for such a feed, and its segments were whole before they heard that it had caught up. If they were away, the move that they recorded on their return began too late to cover those slots.

**Fix.** Only the encoder knows in time, so it [asks for the move](../../internal/protocol/anchor/leaps.go), and keeps back each slot that this would hide until the voters have recorded it. One site's word is enough.
It goes by when the pictures came, on the clocks that its store's answer gives, so one host's wrong clock changes nothing. A replay asks in the same way, by its files' labels.

| Not chosen | Why |
|---|---|
| Stores hold back their votes | A copy can reach a store before the report that tells of the leap. |
| Encoders hold slots until the voters widen the move by themselves | The two measure differently, so a slot could wait for good. |
| Encoders judge every picture | A site that always gets the feed sooner would lengthen every blackout. So only a time base's first second is judged, and pictures that are over 0.25 s ahead of its usual timing. |

**Cost.** Those slots wait for one decision. They are ahead of the clock by more than that takes. Reports and answers have a new field each, which 9b6c3242 passes over. Nothing waits before the version gate opens.

If every store is away and every encoder restarts too, the feed gets a new anchor that takes its lead away. What it had gained then stays in files. The first version of this fix dropped those, since their new slots had aired.

**Test.** `TestAFeedThatBeganLateAirsNothingOfABlackoutAsItCatchesUp` has eight orders of events, for three kinds of feed.
