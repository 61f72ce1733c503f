about: A host of a store and an encoder gets half its time, in irregular stalls. 30 s later another site falls silent, and no channel may wait for the slow host.
duration: 56s
channels: 24
bitrate_scale: 0.05
differ: true
protect: {rotate: 1m}
nodes: {groups: 1, stores: 2, encoders: 2, packagers: 3}
faults:
  - {at: 0s, do: stall, to: [ashford-store-2, ashford-encoder-2], for: 56s, mended: true}
  - {at: 30s, jitter: 2s, do: cut, to: brennan-point, for: 14s}
