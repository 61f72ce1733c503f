about: Publishing pauses while two sites are down, and fills every slot in from the survivor.
duration: 75s
channels: 10
faults:
  - {at: 3s, jitter: 2s, do: kill, to: ashford, for: 60s}
  - {at: 10s, jitter: 2s, do: kill, to: brennan-point, for: 30s}
