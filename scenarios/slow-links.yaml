about: One site is far away, then very far, then behind a narrow pipe. Then all links are slow.
duration: 75s
channels: 10
faults:
  - {at: 3s, do: slow, to: ashford, by: 200ms, for: 10s}
  - {at: 16s, do: slow, to: ashford, by: 2s, for: 14s}
  - {at: 36s, do: throttle, to: ashford, mbit: 0.2, for: 14s}
  - {at: 56s, do: slow, to: everything, from: everything, by: 100ms, for: 12s}
  - {at: 4s, every: 4s, jitter: 2s, do: drop, to: any-site, channels: 30%, for: 300ms}
