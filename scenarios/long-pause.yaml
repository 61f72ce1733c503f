about: Encoders differ and links are the reference load's, so what a long pause leaves must queue to cross, and live goes first.
duration: 70s
channels: 10
bitrate_scale: 0.2
differ: true
links:
  - {between: sites, and: sites, capacity: 2.5}
faults:
  - {at: 3s, do: kill, to: ashford, for: 65s}
  - {at: 5s, jitter: 2s, do: kill, to: brennan-point, for: 30s}
