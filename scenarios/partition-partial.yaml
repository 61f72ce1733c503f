about: Two sites cannot talk, while one has the only copy. Regions reach one site, or only the minority.
duration: 70s
channels: 10
faults:
  - {at: 3s, do: cut, to: ashford, from: brennan-point, for: 15s}
  - {at: 8s, do: drop, to: [brennan-point, coralline], for: 3s}
  - {at: 23s, do: cut, to: north, from: [ashford, brennan-point], for: 15s}
  - {at: 28s, do: drop, to: coralline, for: 3s}
  - {at: 44s, do: cut, to: [ashford, west], for: 14s}
