# Which cues count

## Problem

A cue is sent seconds ahead. Before it is due, playout may change its mind more than once, the input may change, and so may the anchor. The encoder judged each cue once, and stores kept each distinct section once.
So breaks went wrong [on a repeat](bugs/repeated-cue-ignored.md), [at a switch](bugs/cues-wrong-at-a-switch.md) and [after a stall](bugs/cue-keeps-its-old-anchor.md).

## Options

Only the chosen ones were built.

| Question | Chosen | Passed over, and why |
|---|---|---|
| Who picks the input? | The store, as it proposes a slot | The encoder could withdraw a cue at a switch. One that has restarted no longer knows what it had stated. |
| What is kept of repeats? | Every hearing. Repeats are folded as breaks are worked out, and go early when room is short. | Folding them as they are heard depends on their order, so stores would differ. The first and last hearing alone lose a cancel between them. |
| Who places a cue anew? | The encoder, which adds the number of the voters' decision | A store cannot tell a stall, after which the picture is still to come, from a jump. |

## Cases at the edges

- An input that has left the air still ends the breaks that it began.
- A switch skips the difference between the inputs' delays, and a splice can fall in that. So a cue also counts if its input comes on air within a second, unless a break of its type is running.
- A cue that a jump overtakes keeps its time, since the new anchor goes on with the channel's time.
- An event track may go on repeating a cue beside its cancel. That restores nothing: the cancel must lie strictly between two hearings.
- The cues of the input that stands by go in a list of their own in a progress report, which an older store does not read.

## Measured

`TestSlotsAndBreaksAreThoseOfANaiveModel` plays two inputs through jumps, stalls, losses, new PIDs and switches, while playout repeats, moves, cancels and restores its breaks.
In 200 stories, one break missed its picture, having fallen due during a stall. Another was lost, which showed that an encoder with a full list judged repeats by the order of stating, and not of sending.
