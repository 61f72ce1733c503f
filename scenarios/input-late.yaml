about: Frames come late or twice, at one, two and all sites, over paths that reorder and lose some.
duration: 75s
channels: 10
inputs:
  ashford: {delay: 40ms, jitter: 60ms, reorder: 0.05, duplicate: 0.05}
  coralline: {delay: 180ms, jitter: 20ms, loss: 0.002}
faults:
  - {at: 3s, do: late, to: ashford, by: 1s, for: 8s}
  - {at: 14s, do: late, to: [ashford, brennan-point], by: 5s, for: 6s}
  - {at: 28s, do: late, by: 1s, for: 6s}
  - {at: 39s, do: double, to: any-site, for: 4s}
  - {at: 45s, do: double, by: 2500ms, for: 6s}
  - {at: 56s, do: late, to: [any-site, any-site], by: 2s, for: 8s}   # the most at which a site is still healthy
