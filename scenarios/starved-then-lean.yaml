about: Every store loses its processors, and then has few more than it needs when steady. They must catch up, live first.
duration: 105s
channels: 100
bitrate_scale: 0.005
differ: true
faults:
  - {at: 4s, do: starve, to: sites, role: store, cores: 0.01, for: 25s}
  - {at: 29100ms, do: starve, to: sites, role: store, cores: 0.33, enough: true, for: 75s}
