about: No two sites make the same bytes, as with real encoders, while input and the preferred site are lost.
duration: 60s
channels: 10
differ: true
faults:
  - {at: 3s, every: 5s, jitter: 2s, do: drop, to: any-site, channels: 30%, for: 300ms}
  - {at: 12s, jitter: 2s, do: kill, to: ashford, for: 12s}
  - {at: 34s, jitter: 2s, do: cut, to: brennan-point, for: 12s}
