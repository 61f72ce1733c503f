about: While a site is away, every store loses half of its time. None is better off than another, so no channel may move.
duration: 60s
channels: 150
bitrate_scale: 0.005
differ: true
cluster: {spread_epochs: true, retention: 40s}
nodes: {groups: 1, stores: 3, encoders: 2, packagers: 1}
watch: {playlists: 0.17, bodies: 0.005, reread: 0}
faults:
  - {at: 5s, do: cut, to: ashford, for: 50s}
  - {at: 15s, do: starve, to: sites, role: store, share: 0.5, enough: true, for: 35s}
