# Encoding a real feed: one ffmpeg for each unbroken piece

## The problem

Real pictures needed a shell script at each site, an offset worked out by hand, and a supervisor. The script cannot resend, states
nothing to its store, and has one fixed ladder. Above all, ffmpeg hides losses, and [the recipe](ffmpeg-recipe.md) that stops it is four
tricks in its filter language, with a known hole: B-frames shown just before a lost reference.

## Options

Only the last was built, so the others have reasons and no numbers.

| Option | Why not |
|---|---|
| Run the recipe from Go | It leaves a hole for every missing frame, so it cannot halve a rate or deinterlace to another. It sees only what ffmpeg's demuxer reports. |
| Let one ffmpeg conceal, and keep a list of damaged times in Go | After a loss, an H.264 decoder that resumes at an I-frame with no IDR may drop frames, and the rate filter would repeat over them unseen. Its complaints come on another pipe than its frames, so they race, and those about old damage would spoil a clean group. |
| Never show ffmpeg a loss | Chosen. |

Go reads the transport stream, and gives each ffmpeg an unbroken piece of it that starts at a keyframe. A loss closes its input, and
the next keyframe starts another. `-xerror` makes a frame that does not decode end it too. So one rule covers a loss, a jump, a restart, a
crash and a change of plan: a slot is complete only if it lies within one run. ffmpeg is then free to fill the grid, so frames are placed
by counting, keyframes are forced by frame number, and 5.1 and 9.0 take the same arguments. None of the recipe's tricks is repeated, and
the script stays for those who run ffmpeg alone.

The price is that a loss of sound also shortens the pictures, and that a slot is short up to the next keyframe even if only a B-frame was lost.

## Details that matter

- The continuity counter has four bits, so it misses one burst in sixteen. A step in the decode times finds those, and the decoder finds
  one inside a picture. The newest unit never counts as whole, since it may be two halves that only the next step gives away.
- The decoder has one thread. With two, ffmpeg 5.1 went past a damaged picture in 26 runs of 200 on a busy machine, and with one in none of 200.
- I had assumed that `explode` stops ffmpeg when it decodes a damaged picture. It may only flag it, and stop when it is to be shown, after the B-frames that
  are predicted from it. So a slot is complete only once ffmpeg has shown all that its pictures rest on. That adds up to one run of B-frames to the lag.
- A chunk for each frame of sound made a 96 kbit/s track 138 kbit/s, so four share one.
- A run encodes no picture before its first whole slot. It did at first, and on saturated cores the runs that overlapped or had just started fell
  seconds behind, which made gaps. The gain from that change alone has not been measured.
- The demuxer is our own, because its job is to say where bytes were lost.
- ffmpeg gets timestamps that start anew with each run, and a run lasts at most 12 hours. So it never sees the wrap, and two runs overlap
  to hand over, as they do for a new ladder or offset.
- ffmpeg gets a programme map with only the streams that it needs, or it would wait to probe the silent ones.
- A store takes each report as all that an encoder has to say. The first plan had a courier for feeds beside the stand-in's, and each
  would have dismissed the other's statements. They share one.
- The offset is in ticks and belongs to the feed. The channel's own `offset` is a fraction of 31 bits, which cannot hold every tick of
  33, and it is in the fingerprint, so it can never change.
- `up --feed FILE` encodes the file once more before the sites get it. Copying would pass on any codec, a varying rate and the seam of the loop.
