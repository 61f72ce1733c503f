# Converting a feed to the declared format

## Problem

A track's init segment followed the feed's shape and colour. A slot with two looks was a gap at every site, and a keyframe that stated nothing might be a change or an omission.
Two state machines with four thresholds guessed which, from what the feed had done lately. Nine entries in [bugs](bugs/README.md) came of that, and two were still open.

## Decision

The track's format is declared, and the encoder converts to it. Each ffmpeg is told the shape and colour of its input, and converts just those. At a keyframe with others a new ffmpeg starts,
and its frames follow the old one's in the same slot. That is safe because both write the same init segment, which is checked, and the new one starts with an IDR picture.

| Option | Result |
|---|---|
| Filters that follow each frame | [Tried before](bugs/feed-change-of-look-costs-a-slot.md). ffmpeg 9.0 gives every frame the first pixel shape, and H.264 never leaves the full range. |
| An undeclared track keeps the first look that its encoder saw | A site that restarts during an SDR advertisement would make SDR for ever, and its store would refuse that. |
| An undeclared track is BT.709 with square pixels | Built first. A running HDR or anamorphic channel could not be upgraded: older nodes refuse `colour`, and a newer encoder would make SDR without it. |
| **An undeclared track keeps the colour and shape that it is published in** | Chosen. The store states those in its reply to each progress report. Until it has media, the feed's own count. |
| Remember the last stated look for keyframes that state none | It is wrong for ever after a real change, or else needs the timers again. |
| **What is unstated is as declared** | Chosen. An HLG feed that seldom says so is right in an HLG track. In an SDR track only its stated groups are converted. |

## Light

The ffmpeg 9.0 build has no `zscale`, and `colorspace` refuses HDR. A 3D table would need a file. So gamut and transfer function are two `lutrgb` tables round a `colorchannelmixer`.
For 100 frames of 1080p from HLG to SDR, on a busy machine:

| Samples | Processor time, 5.1 | 9.0 |
|---|---|---|
| `rgb48le` | 8.2 s | 4.3 s |
| **`gbrp16le`** | 2.7 s | 3.0 s |

Curves act on each of red, green and blue, where BT.2100 has HLG's display gamma act on luminance. Saturated colours between HLG and PQ are therefore somewhat off. The tests compare one colour with
figures worked out from the formulas. Nobody has judged real pictures by eye.

## What failed

In an open group, the old ffmpeg must decode the new keyframe and the pictures that are shown before it. Given the keyframe as it came, its H.264 and HEVC decoders forgot their older pictures
at the new pixel shape, and the `fps` filter hid the two that were lost. A test that numbers every picture found that. It now gets the keyframe without its sequence parameter sets, and MPEG-2 always with square pixels.
