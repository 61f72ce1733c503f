about: A site, a region, and then every site are cut off from all else.
duration: 70s
channels: 10
faults:
  - {at: 3s, jitter: 2s, do: cut, to: any-site, for: 12s}
  - {at: 20s, jitter: 2s, do: cut, to: any-region, for: 12s}
  - {at: 40s, jitter: 2s, do: cut, to: sites, from: everything, for: 15s}
