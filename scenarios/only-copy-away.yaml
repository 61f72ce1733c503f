about: The only holder of an outage's media is away as the other sites return. All that is older than the live window must be filled in.
duration: 65s
channels: 4
differ: true
cluster: {window: 6}
faults:
  - {at: 3s, do: kill, to: [brennan-point, coralline], for: 30s}
  - {at: 32500ms, do: stop, to: ashford, role: store, for: 15s}
