about: Channels with low-latency parts, from encoders whose bytes and init segments differ, lose each site in mid-segment.
duration: 50s
channels: 4
part: 1/2
differ: true
encoders:
  - {at: [ashford, brennan-point], restarts: meaning}
  - {at: coralline, no_statements: true}
watch: {reread: 1}
faults:
  - {at: 3s, jitter: 2s, do: kill, to: ashford, role: encoder, for: 3s}
  - {at: 12s, jitter: 2s, do: cut, to: brennan-point, for: 6s}
  - {at: 24s, jitter: 2s, do: kill, to: coralline, for: 4s}
  - {at: 36s, jitter: 2s, do: cut, to: ashford, for: 6s}
