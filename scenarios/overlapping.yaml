about: Faults of nodes, links, disks and input, drawn at random and on top of each other.
duration: 120s
channels: 20
nodes: {stores: 2}
dropouts: true
watch: {reread: 0.3}
faults:
  - {at: 2s, every: 17s, jitter: 6s, do: kill, to: any-node, role: store, for: 4s}
  - {at: 5s, every: 23s, jitter: 8s, do: pause, to: any-site, for: 3s}
  - {at: 8s, every: 19s, jitter: 8s, do: kill, to: any-region, for: 2s}
  - {at: 3s, every: 13s, jitter: 6s, do: cut, to: any-site, from: any-site, for: 5s}
  - {at: 9s, every: 29s, jitter: 6s, do: cut, to: any-site, one_way: true, for: 4s}
  - {at: 6s, every: 11s, jitter: 5s, do: cut, to: any-region, from: any-site, for: 5s}
  - {at: 4s, every: 31s, jitter: 5s, do: slow, to: any-site, by: 150ms, for: 10s}
  - {at: 40s, jitter: 30s, do: empty-disk, to: any-node, role: store, for: 1s}
  - {at: 2s, every: 3s, jitter: 2s, do: drop, to: [any-site, any-site], channels: 20%, for: 300ms}
  - {at: 7s, every: 15s, jitter: 5s, do: drop, channels: 20%, for: 1s}
