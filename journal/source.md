# The simulated source

## Streams, not tracks

400 channels have about 95,000 frames a second across their renditions, and three sites need each.
One datagram a frame would take more than a core to send (194,000 a second, measured for plain UDP).
A contribution feed does not carry renditions anyway. So the source sends each channel's fewest
streams, usually the fastest video and the audio, and the encoder derives the ladder. Frames that are
due within 2 ms share datagrams of up to 76. One second of the reference load then costs the core 5.8 ms
(`BenchmarkSecond`), and the whole process takes 0.17 cores, most of it in waking up. At 4,000 channels
it takes 0.59 (a shared 32-vCPU AMD EPYC machine).

The costs: up to 3 ms of extra delay, which is counted in every lag figure, and a lost video frame is
lost on all the renditions that use it.

## Chance is a hash

Loss, jitter and drop-outs come from a hash of the seed, the site and the frame, not from a generator.
A restarted source then does exactly what the old one would have, and adding a channel changes no
other channel's luck. A drop-out is placed at random within each period of `dropout_every`, rather
than by a Poisson process, which would need state. The mean rate is the same and the spread is less.

## The record owns up to the source's own faults

A judge must know whether a gap was avoidable, so it must know what was sent. Logging every frame is
too much, so the record lists exceptions and promises that the rest left on time. On a busy machine
that promise would be false, and a drill would blame the cluster for its own rig. Frames that leave
over 50 ms late are therefore recorded as delayed, and those over a second old are skipped and recorded
so. The tests hold the record to its word for every frame.

It cannot know of a datagram that the kernel or the network dropped.

## Authentication

Each datagram has an HMAC under its site's key, so an encoder's credential cannot feed another site.
DTLS would add secrecy and protection from replay, at the price of a handshake between a sender and a
receiver that both restart at will. Tokens are not secret, and a replayed frame is a duplicate or too
old to be credible, until its timestamp comes round again after 26.5 hours. That is accepted for a
simulator.
