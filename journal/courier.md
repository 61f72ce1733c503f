# Keeping, resending and stating

The first stand-in kept a live window (20 s) of what no store had taken, and said nothing: a store guessed the source's time
and what might still come from the uploads themselves. With every store down for 60 s, `scenarios/all-stores-down.yaml` made
gaps of 1,200 of 2,460 track slots on the first release, though three encoders had had every frame.

## Delivery is its own package

An encoder of real feeds needs the same keeping and stating, and its segments are bytes, where the stand-in's are tokens.
Delivery used to share one struct with cutting. It is now `encoder/uploader`, which sees a segment as a state (growing, short,
complete) and a `Body` of numbered pieces.

| Option | Against |
|---|---|
| Leave it in the stand-in, and give ffmpeg's samples tokens | The real encoder would have to take its output apart and mux it again. |
| Hold bytes for everyone | Three minutes of 400 real-size channels is 144 GB a site. As tokens it is about 80 MB. |

The split also removed two special cases for a source that jumps back. A complete copy is never replaced until it is taken, so
the cutter can forget a slot without asking whether it was delivered.

## What is owed

The first sketch owed only complete slots. That leaves a hole just when it matters: an encoder that is short of processor time
has frames waiting in its socket, its clock runs on, and it would state a time past the end of a slot that it does not owe. So a
slot is owed from its first frame until it closes short or is taken. And an encoder that has missed its ticks for half a second
neither states nor closes anything for 200 ms. That alone stopped a paused encoder from sending a short copy ahead of the
complete one (`TestAPausedEncoderUsesTheFramesThatWaited`).

A slot that a store refuses for good must not stay owed, or it holds up its gap for three minutes. One 400 is not enough to
tell: a store that was paused answers "the upload stalled" to a sound one. It takes two in a row.

## Three minutes, and in what order

The budget must cover a two-minute outage, and the backlog ages while it is sent, so the default is three. Newest first, the old
order, sends last exactly the slots that are about to expire. Now only the live window goes newest first, since the edge waits
for it, and the rest goes oldest first. A track that has had its turn queues behind the others.

With this change alone, before the store made any use of what is owed, `all-stores-down.yaml` had no gap in 2,460 slots.

## The statements' connection

Uploads share a pool with 16 handshakes at a time and up to 4,096 requests, so a statement in it would wait longest when it is
most needed. It has a connection of its own, and one post carries all of a store's channels, which takes the core's lock once.
One long stream was the other choice. A paused store would then wake to a socket full of stale statements. With one post at a
time there is at most one.

## Inits that differ

With `differ`, each site's video now has its own picture parameter set id, so a segment does not decode under another site's
init segment. Differences that a decoder ignores would have let a mix-up pass every test with a player. It paid at once: the
first drills showed a DASH Period whose start moved with the window after every change of site.
