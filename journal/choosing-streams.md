# Choosing a feed's programme and streams

## Problem

The encoder took the first programme in the table, and for a track the first sound in its language, or else the first of all. In model-run trials a programme that was added in front went on air,
audio description became the main sound, and a French track carried English while `status` said all was well. Other ordinary feeds published nothing: a filtered multiplex, a listed sound with no
packets, headers in a PES packet of their own, and B-frames with no decode times.

## The programme

| Option | Why not |
|---|---|
| The first listed, kept once chosen | An encoder that restarts after another was added in front takes that one, and its copies are as complete as the right ones. |
| The lowest number | The same, if the new one's is lower. |
| Ask the store, or another site | It needs new state and messages, for what one key of the file says. |
| **The only one that arrives, or else none** | Chosen. It breaks feeds of several programmes that relied on the first, which now need `program`. |

Once an encoder has seen two side by side it takes neither, even if one stops: the one that stops may be its own. One case is left that only `program` settles. An encoder
that starts while its programme is away and just one other is there sees the same bytes as with a filtered multiplex.

## The sounds

Labels decide, and a `pid` overrides them. Giving a second unmarked English sound to an English commentary track was rejected, since broadcasters often send the main sound twice, as MPEG audio and as AC-3.
Refusing every sound that states no language was rejected too, since most small feeds have just one such sound.

## One ffmpeg for each stream

One ffmpeg for all streams makes nothing until each has brought something. Rules had grown round that: which sounds a run may start with, and how much it must have had to outlast one.
An empty sound still cost the first slot. Replaying the run's first 2 s without that sound would have been one more rule. Separate runs deleted them all, for one more process for each audio track.
They also let pictures [change ffmpeg in mid-slot](converting-feeds.md) while the sound goes on.

## Decode times

Losses are found by steps of the decode time. Where there is none, the demuxer makes it as a decoder would, by holding as many pictures as the headers state. Waiting for later pictures and sorting
them would give exact steps with no such figure. But a decode time would then lie after some pictures that have not yet come, and a run that ended there would take a slot for whole.
