about: A store that keeps restarting has the only copies, since the other two sites lose frames.
duration: 40s
channels: 4
differ: true
faults:
  - {at: 3s, every: 2800ms, times: 10, do: kill, to: ashford, role: store, for: 1s}
  - {at: 4500ms, every: 4s, times: 7, do: drop, to: [brennan-point, coralline], for: 300ms}
