# Events in segments are declared, and not discovered

## Problem

Ingest passes `emsg` boxes on, but the MPD had no `InbandEventStream`, so DASH players ignored timed ID3.

## Options

| Option | Why, or why not |
|---|---|
| Note each scheme in the init segment when it is first seen | An encoder that restarts has seen none, so sites would differ and the init segment would flap. Not built. |
| Decide the schemes with the slot | A Period's sets may not change once listed, so the first tag of a match would start a Period, after the segment that has it. Not built. |
| Declare them in the ladder | Chosen. It is a function of the plan, so every region agrees, and it is there before the first event. |

Declaring a stream that never comes harms nothing, so outside encoders' tracks declare timed ID3 and SCTE-35 unless the ladder says otherwise.
Any other scheme has to be named, and so has a value, which dash.js matches.
