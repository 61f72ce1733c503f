about: The reference load at a twentieth of its bitrate, with parts of half a second. Each site in turn is lost.
duration: 130s
channels: 400
bitrate_scale: 0.05
part: 1/2
differ: true
dropouts: true
links: [{between: sites, and: sites, capacity: 2.5}]
cluster: {retention: 40s, archive_span: 10}
archive_retention: 80s
viewers: {count: 2000, zipf: 1.1, blocking: 0.5, hopping: 0.05, rewind: 0.02}
watch: {playlists: 0.167, reread: 0.01}   # a part is listed on all tracks at once, so one of each channel times it
faults:
  - {at: 20s, jitter: 2s, do: cut, to: ashford, for: 20s}
  - {at: 60s, jitter: 2s, do: cut, to: brennan-point, for: 20s}
  - {at: 100s, jitter: 2s, do: cut, to: coralline, for: 20s}
