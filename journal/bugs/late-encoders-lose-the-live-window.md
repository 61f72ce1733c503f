# Stores that start over 3.5 s before their encoders make gaps of the live window's spooled slots (open)

**Found by** a model-run test of [the spool](../encoder-spool.md). Stores were down, and then encoders too. The stores came back 6 s first, and 7 of 17 spooled slots became gaps. [Older slots wait](stores-start-before-the-spool.md).
It needs the encoders to be late at every site that has the media, and to have stopped less than a window before the stores start. An ended channel's last window always counts as live. Clips get the media as late copies.

**Cause.** Promise 5 has two healthy sites list the live window on time, and a site with a dead encoder is healthy. Until an encoder speaks, a store cannot tell one that is slow to start from one that is dead.
The [proof for closed connections](closed-cut-taken-for-death.md) applies to the slots that the first manifest must list.

**Not built.** Waiting for the encoders would keep live off air for a window whenever they do not return.
A [short window](../short-window.md) would spare all but three segments. But it is agreed only on an edge that has media, and only after a pause of over a window. Starting one on gaps changes the rule that keeps manifests from going back.

**Narrowed** by [one key for silence](../silent-encoders.md), which replaces all that is said above of connections and addresses. The two runs need different answers, so the channel now chooses. With `wait_for_encoder` the wait counts from the store's start, and no spooled slot is a gap. By default promise 5 wins, and the [limits](../../docs/promises.md#limits) say so.

A model's [second reading](../silent-encoders.md#a-second-reading) agreed, and found the spooled slots whole in a clip.

**Test.** `TestStoresThatStartBeforeTheirEncodersAwaitLiveSlotsOnlyByChoice`.

**Reopened** by a model's review of the limits. Promise 5 needs only the newest three segments, so the short window above would spare the older ones in both runs. `TestEncodersThatStartAfterTheirStoresLoseNoOlderSlotOfTheWindow` is marked.
