about: A store and its encoder die for good, with the site's control member. 30 s later another site falls silent, and their channels must not pause.
duration: 52s
channels: 12
bitrate_scale: 0.05
differ: true
nodes: {groups: 3, stores: 3, packagers: 3, encoders: 3}
faults:
  - {at: 6s, jitter: 2s, do: lose, to: [ashford-store-1, ashford-encoder-1], mended: true}
  - {at: 37s, do: cut, to: brennan-point, for: 11s}
