about: Each site is lost in turn, at a random point of a slot.
duration: 60s
channels: 10
dropouts: true
faults:
  - {at: 3s, jitter: 2s, do: kill, to: ashford, for: 10s}
  - {at: 21s, jitter: 2s, do: kill, to: brennan-point, for: 10s}
  - {at: 39s, jitter: 2s, do: kill, to: coralline, for: 10s}
