about: Every node is stopped and started again, one place at a time.
duration: 45s
channels: 10
nodes: {stores: 2}
faults:
  - {at: 3s, do: stop, to: ashford, for: 1s}
  - {at: 8s, do: stop, to: brennan-point, for: 1s}
  - {at: 13s, do: stop, to: coralline, for: 1s}
  - {at: 18s, do: stop, to: north, for: 1s}
  - {at: 23s, do: stop, to: east, for: 1s}
  - {at: 28s, do: stop, to: south, for: 1s}
  - {at: 33s, do: stop, to: west, for: 1s}
