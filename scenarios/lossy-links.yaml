about: Every link loses 1% of its packets, and then one site's lose a fifth.
duration: 55s
channels: 10
faults:
  - {at: 3s, do: lossy, to: everything, from: everything, loss: 0.01, for: 18s}
  - {at: 26s, do: lossy, to: any-site, loss: 0.2, for: 18s}
  - {at: 4s, every: 4s, jitter: 2s, do: drop, to: any-site, channels: 30%, for: 300ms}
