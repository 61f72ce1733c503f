about: While a site is away, one of the other sites' ten stores is always losing 30 to 80% of its time, in spells of 2 to 60 s. No slot may be late.
duration: 100s
channels: 200
bitrate_scale: 0.005
differ: true
cluster: {spread_epochs: true, retention: 40s}
nodes: {groups: 1, stores: 5, encoders: 2, packagers: 1}
watch: {playlists: 0.17, bodies: 0.005, reread: 0}
faults:
  - {at: 5s, do: cut, to: ashford, for: 90s}
  # A store needs about 0.1 cores here, so its machine is as busy as those of friday-night.yaml were.
  - {at: 15s, do: spells, to: [brennan-point, coralline], role: store, count: 1, cores: 0.25, for: 75s}
