about: With differing encoders over links of the reference capacity, one site has a slow disk, then a narrow link, then few processors.
duration: 60s
channels: 10
bitrate_scale: 0.1
differ: true
links: [{between: sites, and: sites, capacity: 2.5}]
faults:
  - {at: 3s, jitter: 2s, do: slow-disk, to: any-site, by: 1s, for: 12s}
  - {at: 22s, jitter: 2s, do: throttle, to: any-site, capacity: 0.333, for: 12s}
  - {at: 41s, jitter: 2s, do: starve, to: any-site, role: store, cores: 0.01, for: 12s}
