# A scene cut on an encoder's first boundary costs its first slot, if a request ends with it (open)

**Found by** the model that fixed [the same fault within a request](first-scene-cut-costs-a-slot.md), and shown in a unit test.

**How it shows.** An outside encoder presents its pictures two frames late, and sends a segment in several requests. A scene cut falls exactly on the end of its first slot, and is the last frame of its request. That site loses the slot, and two frames of the next.

**Cause.** The store looks ahead only within a request. It must place and save the frame before it answers, and the encoder may send no more until it has.

**Not built.** Saving the frame unplaced, as a new kind of partial upload. Guessing a scene cut was rejected: the same frames come from an encoder that is on time and happens to start two frames into a slot, which is far more common.

**Test.** `TestACutAtTheFirstBoundaryCostsOnlyTheFirstSlotIfItEndsItsRequest`.

**Reopened** by a model's review of the limits. The frame could be saved unplaced. `TestACutAtTheFirstBoundaryCostsNoMoreIfItEndsItsRequest` is marked: 59 frames are lost, and none if the request has two more.
