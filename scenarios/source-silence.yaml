about: The source falls silent on some channels, on audio alone, and on all for longer than the live window.
duration: 65s
channels: 10
faults:
  - {at: 3s, jitter: 2s, do: drop, channels: 30%, for: 5s}
  - {at: 13s, jitter: 2s, do: drop, kind: audio, for: 7s}
  - {at: 26s, jitter: 2s, do: drop, for: 25s}
