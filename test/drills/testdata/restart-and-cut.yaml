about: The only site with a slot restarts 2.3 s after its end, and reaches only one of its peers.
duration: 24s
channels: 4
faults:
  - {at: 9900ms, do: kill, to: coralline, role: store, for: 4300ms}
  - {at: 11300ms, do: drop, to: [ashford, brennan-point], for: 300ms}
  - {at: 13200ms, do: cut, to: ashford, from: coralline, for: 5s}
