about: The stores restart in quick turns, one at a time, while every site loses frames.
duration: 35s
channels: 4
differ: true
faults:
  - {at: 4s, every: 4500ms, times: 4, do: kill, to: ashford, role: store, for: 1s}
  - {at: 5500ms, every: 4500ms, times: 4, do: kill, to: brennan-point, role: store, for: 1s}
  - {at: 7s, every: 4500ms, times: 4, do: kill, to: coralline, role: store, for: 1s}
  - {at: 4500ms, every: 4s, times: 5, do: drop, channels: 50%, for: 300ms}
