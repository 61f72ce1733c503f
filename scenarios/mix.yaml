about: A twentieth of friday-night.yaml's channels on one group, through a site's loss and return. bench/mix runs it with two cores for each store.
# Its stores and archives take about 35 GB, in --dir or $TMPDIR.
duration: 58s
channels: 500
bitrate_scale: 1
mix: [{share: 1}, {share: 24, size: 0.0156}]
nodes: {groups: 1, stores: 1, encoders: 1, packagers: 1}
differ: true
dropouts: true
protect: {rotate: 1m}
links: [{between: sites, and: sites, capacity: 2.5}]
cluster: {retention: 40s, archive_span: 5, spread_epochs: true}
archive_retention: 60s
watch: {playlists: 0.1, bodies: 0.02, reread: 0.002}
faults:
  # The first site's last chunks are then on their way, whether or not epochs are spread.
  - {at: 24110ms, do: cut, to: brennan-point, for: 20s}
