about: Every store loses its processors for a while, and the encoders hold every slot.
duration: 60s
channels: 300
bitrate_scale: 0.005
nodes: {stores: 1}
differ: true
faults:
  - {at: 4s, do: starve, to: sites, role: store, cores: 0.05, for: 10s}
  - {at: 30s, do: starve, to: sites, role: store, cores: 0.05, for: 14s}
