# Some whole feeds are the same bytes as damaged ones (a limit)

**Found by** a model's reading of the manual's limits. No second reader has checked these arguments yet.

| Feed | Its twin | What happens |
|---|---|---|
| A variable rate, which leaves out pictures that nothing refers to | A constant rate that lost them ahead of a remultiplexer | A gap. Repeating a picture would publish the twin's loss as whole. |
| Sound whose timestamps jitter by a whole frame | Sound that lost a frame, and was later spliced back by one | A gap, for the same reason. |
| The [first swing](feed-sound-jitter-chopped.md) of smaller jitter | A splice, which the sound must follow to stay in step | One drop-out of that length. The swing back may come after the slot is due. |
| A new size in an open group | A splice that cut off the pictures which the group's first ones refer to | A gap. Those pictures cannot be decoded in the twin. |

The gaps are explicit. Nothing reports the drop-out.
