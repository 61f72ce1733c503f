# A push that is moved later can air a blackout's last seconds after it (open)

**Found by** a model's test of what [the guard for waiting pushes](../joining-time-bases.md#pushes-that-wait-together) leaves out.

**Cause.** A join can move the newest push later than it came, most of all to make room for pushes that waited with it. The channel's time moves too, but only once the anchor is decided.
Pictures that came before that, in a blackout's last seconds by the channel's own time, get slots after its end. The guard knows only how far replaced pushes were moved.

**Measured** on a fake clock, with segments of 4 s, and stores away across two reconnects. The push was moved by 3 s, and 58 pictures that came during the blackout were in slots after it.
Pictures that come after the decision keep to the channel's time, as [the manual](../../docs/blackouts.md) says. That is then ahead of the clock, so a blackout starts and ends that much sooner by the clock.

**Why it is open.** The newest push is made by live runs, which have no such guard, and all sites would have to leave out the same segments. Until then, end a blackout two segments after what it must hide.

**Test.** `TestTheNewestPushAirsNothingOfABlackoutAfterIt` is marked.
