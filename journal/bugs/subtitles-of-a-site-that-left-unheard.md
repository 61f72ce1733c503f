# Subtitles are not awaited from a site that went down before they came (a limit)

**Found by** the model that fixed [the loss of one site's subtitles](lone-subtitles-given-up.md). A second reading, by a model that did not write the argument, found that it holds.

**How it shows.** Several sites brought the last slot's subtitles. Only one gets this slot's, and its store went down before the slot's end. The slot is served empty, and flagged.

**Why no fix can exist.** Take the same run with a source whose subtitles have stopped. The two deciding sites see the same in both, and in the second [video must not wait](../../docs/subtitles.md#when-subtitles-are-late). Promise 4 does not cover subtitles.

**Since then,** [one declared wait](../subtitles-wait.md) has replaced these rules, and their tests have changed with them.
