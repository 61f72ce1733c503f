# Letting a channel stay ahead of the clocks

**Problem.** A feed that stays late is put off, which leaves a gap. When it then [catches up](bugs/feed-that-catches-up-loses-seconds.md), it has more pictures than the clock has time.
A push that reconnects with a burst has the same, and so has a copied one that keeps reconnecting. The channel was held within 2 s of the clocks, so all three lost pictures.

## Options

These were weighed by argument, and only the last was built.

| Option | Verdict |
|---|---|
| Never put a late feed off | Nothing moves, so ends and blackouts stay right. But stores have given up the stall's slots, so viewers lose those pictures, which they get today. It does nothing for a burst. |
| Fill the earlier gap with the extra pictures | They would be out of order. |
| Begin a new time base as before, and move it to the end of the last | It pads a segment each time, so episodes add up. It is used only for a new push, and for a feed that catches up while it awaits an anchor. |
| Raise the limit of drift | A fast clock would then keep every channel at the new limit. |
| **Keep the anchor, and record the room that this needs** | Chosen. |

## The facts

- An encoder's time base keeps its anchor as it catches up, and reports what it has `Gained`. If it gets late again it gives that back first, so episodes do not add up: seven of up to 6 s ended under 8 s ahead.
- `Decision.Room` is how far ahead the channel may be. It rises as a feed is put off or moved, so a recovery as slow as any drift is covered too. Only a lead beyond it is corrected.
- `Decision.Moves` says by how many segments pictures air from when they came, which [blackouts go by](bugs/moved-push-outlasts-a-blackout.md).

A source that has paused cannot be told from a queue that has yet to clear. So room that goes unused for ten minutes is given up, or each such pause would lengthen blackouts for good.
An input that is off air catches up with a new anchor, unless the one on air has gained as much. Otherwise it would fill in seconds out of place.

## What it costs

A channel that is ahead reaches its booked end sooner, by up to 30 s. So the control log's leader [extends it](bugs/channel-that-is-ahead-ends-early.md), where there is time.
Its segments' dates are ahead by as much. A feed that never stops or gets late again stays ahead.

## What went wrong

- A gradual recovery moved the time in steps of half a second, which the voters took for drift. They now go by the encoder's word.
- A seeded history caught up by 12 s just after it had been found late. Sites state a time base's first picture only as far as 10 s back, so none knew the moved anchor for its own, and they decided another every 0.1 s for a minute. A time base that states a join now gives its true first picture.

## What is not done

Pushes still have no name from the gateway, so the voters know a time base by its first timestamp and its timing, and [waiting pushes](bugs/push-replaced-before-its-anchor.md) by when they came.
Four pieces of code still notice a jump of timestamps. Nothing counts the pictures that are lost: `status` only names their files.
