about: The cluster starts a day after its channels did, and loses a site while it fills that day in.
duration: 45s
channels: 10
age: 24h
viewers: {rewind: 0.1}
faults:
  - {at: 0s, do: kill, to: any-site, for: 15s}
