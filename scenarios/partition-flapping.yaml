about: One site's links come and go, at two speeds, while input is lost.
duration: 60s
channels: 10
faults:
  - {at: 3s, every: 1300ms, times: 15, do: cut, to: ashford, for: 700ms}
  - {at: 28s, every: 4s, times: 6, jitter: 1s, do: cut, to: brennan-point, for: 2500ms}
  - {at: 4s, every: 3s, jitter: 2s, do: drop, to: [any-site, any-site], channels: 30%, for: 300ms}
