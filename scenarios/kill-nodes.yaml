about: Each kind of node is killed, briefly and for longer.
duration: 60s
channels: 10
nodes: {encoders: 2, stores: 2, packagers: 2}
faults:
  - {at: 3s, do: kill, to: ashford-store-1}
  - {at: 9s, do: kill, to: brennan-point-store-2, for: 8s}
  - {at: 23s, do: kill, to: ashford, role: encoder, for: 1s}
  - {at: 29s, do: kill, to: [ashford, brennan-point], role: encoder, for: 6s}
  - {at: 39s, do: kill, to: north-packager-1, for: 4s}
  - {at: 48s, do: kill, to: source, for: 3s}
