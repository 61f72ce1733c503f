about: Nodes, a site, a region and then everything are frozen, and wake with stale timers.
duration: 80s
channels: 10
faults:
  - {at: 3s, jitter: 2s, do: pause, to: any-site, role: store, for: 6s}
  - {at: 15s, jitter: 2s, do: pause, to: any-site, for: 10s}
  - {at: 30s, jitter: 2s, do: pause, to: any-region, for: 8s}
  - {at: 42s, jitter: 2s, do: pause, to: sites, role: store, for: 5s}
  - {at: 58s, jitter: 2s, do: pause, to: everything, for: 7s}
