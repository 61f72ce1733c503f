about: One site is dead, the second's encoder hangs with its connection open, and the third loses frames. Live must go on.
duration: 35s
channels: 4
differ: true
faults:
  - {at: 3s, do: kill, to: ashford, for: 25s}
  - {at: 8s, do: pause, to: brennan-point, role: encoder, for: 15s}
  - {at: 8500ms, every: 4s, times: 3, do: drop, to: coralline, for: 300ms}
