about: Single frames and short runs carry timestamps from far away, and frames sit off their grid.
duration: 45s
channels: 10
faults:
  - {at: 3s, jitter: 2s, do: wild, by: 5h}
  - {at: 8s, jitter: 2s, do: wild, to: any-site, by: -30s}
  - {at: 13s, jitter: 2s, do: wild, by: 10s}
  - {at: 18s, jitter: 2s, do: wild, to: any-site, by: 1m, for: 3s}
  - {at: 25s, jitter: 2s, do: wild, by: 13h, for: 3s}
  - {at: 33s, do: shift, to: any-site, by: 4ms, for: 6s}
