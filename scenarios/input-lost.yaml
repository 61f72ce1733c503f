about: Frames are lost at one, two and all sites, on all tracks and on some.
duration: 45s
channels: 10
faults:
  - {at: 3s, every: 6s, jitter: 2s, do: drop, to: any-site, for: 300ms}
  - {at: 5s, every: 6s, jitter: 2s, do: drop, to: [any-site, any-site], for: 300ms}
  - {at: 7s, every: 12s, jitter: 2s, do: drop, channels: 50%, for: 300ms}
  - {at: 13s, every: 12s, jitter: 2s, do: drop, channels: 50%, kind: video, for: 40ms}
