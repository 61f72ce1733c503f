about: The reference load at a twentieth of its bitrate, through the loss of the fastest site.
duration: 150s
channels: 400
bitrate_scale: 0.05
dropouts: true          # at each site, 300 ms on each channel every 10 minutes
# Input delays and round trips are the reference load's by default.
# Short retention keeps the disk under 25 GB.
cluster: {retention: 40s, archive_span: 10}
archive_retention: 80s
viewers:
  count: 2000
  zipf: 1.1
  blocking: 0.5
  hopping: 0.05
  rewind: 0.02
  match: {at: 0s, over: 60s}   # the audience peaks as the site fails
watch: {reread: 0.01}
faults:
  - {at: 60s, do: kill, to: ashford, for: 60s}
