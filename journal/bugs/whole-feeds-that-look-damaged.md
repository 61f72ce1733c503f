# Some whole feeds are the same bytes as damaged ones (a limit)

**Found by** a model's reading of the manual's limits.

| Feed | Its twin | What happens |
|---|---|---|
| A variable rate, which leaves out pictures that nothing refers to | A constant rate that lost them ahead of a remultiplexer | A gap. Repeating a picture would publish the twin's loss as whole. |
| Sound whose timestamps jitter by a whole frame | Sound that lost a frame, and was later spliced back by one | A gap, for the same reason. |

The gaps are explicit.

**A second reading,** by a model that did not write the argument, found that these hold. A variable rate with consecutive picture numbers has another twin: a constant rate that lost frames ahead of its encoder.
Two more rows did not hold, and have been fixed: [the first swing of jitter](first-swing-of-jitter-airs.md) and [a new size with leading pictures](new-size-drops-leading-pictures.md).
