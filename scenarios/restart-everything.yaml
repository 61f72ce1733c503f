about: Every process is killed at once, briefly and for longer than the live window.
duration: 70s
channels: 10
faults:
  - {at: 3s, jitter: 2s, do: kill, to: everything}
  - {at: 22s, jitter: 2s, do: kill, to: everything, for: 25s}
