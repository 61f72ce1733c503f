about: All sites lose the sound, or the pictures, or each in turn, for a moment or for longer than the window.
duration: 45s
channels: 10
viewers: {count: 100, dash: 0.5}
watch: {hops: 1}
faults:
  - {at: 3s, do: drop, kind: audio, for: 300ms}
  - {at: 7s, do: drop, kind: video, for: 300ms}
  - {at: 11s, do: drop, channels: 50%, kind: audio, for: 5s}
  - {at: 14s, do: drop, channels: 50%, kind: video, for: 5s}
  - {at: 18s, do: drop, channels: 30%, kind: audio, for: 22s}
  - {at: 24s, every: 5s, jitter: 2s, do: drop, channels: 30%, kind: video, for: 300ms}
