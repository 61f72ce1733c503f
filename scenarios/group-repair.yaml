about: One store of four at a site is lost for long enough that the other sites make up its copies. Set nodes.groups=1 to hash over all four, and compare each store's fetched_bytes.
duration: 65s
channels: 48
bitrate_scale: 0.05
differ: true
nodes: {groups: 4, stores: 4, packagers: 4, encoders: 1}
viewers: {count: 50}
faults:
  - {at: 30s, do: kill, to: ashford-store-1, for: 22s}
