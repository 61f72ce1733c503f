about: Only two sites encode, and one of them like an outside encoder. Each site is lost in turn, and both inputs drop out now and then.
duration: 75s
channels: 10
tiebreaker: coralline
differ: true
encoders:
  - {at: [brennan-point], no_statements: true}
faults:
  - {at: 3s, every: 4s, times: 4, jitter: 2s, do: drop, to: any-site, channels: 30%, for: 300ms}
  - {at: 20s, jitter: 2s, do: kill, to: ashford, for: 12s}
  - {at: 40s, jitter: 2s, do: kill, to: brennan-point, for: 12s}
  - {at: 60s, jitter: 2s, do: kill, to: coralline, for: 8s}
