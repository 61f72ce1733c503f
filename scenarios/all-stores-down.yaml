about: Every store is down for a minute while the encoders run. No slot may be lost.
duration: 80s
channels: 10
differ: true
faults:
  - {at: 3s, do: kill, to: sites, role: store, for: 60s}
