# Stores that started before their encoders made gaps of the encoders' whole backlog

**Found by** a model-run test of [the spool](../encoder-spool.md). Stores were down, and then encoders too. The stores came back 6 to 35 s first, and the spooled slots became gaps.

**Cause.** A store gave an encoder 3.5 s to reach it, or 10 s for old slots, and then took it to have nothing. That was true while a dead encoder lost its backlog.

**Fix.** A slot from before the store's start that live does not need waits for the site's encoder to speak, for up to `wait_for_site`.
The live window, and an ended channel's last one, are [owed on time](late-encoders-lose-the-live-window.md). Their media is kept as late copies.

**Cost.** If an encoder stays down after such an outage, archives wait that long for slots that no other site has.

**Test.** `TestStoresThatStartBeforeTheirEncodersAwaitTheSpoolsOldSlots`.
