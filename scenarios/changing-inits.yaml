about: Encoders come back from each restart with other init segments, at one site only in their dates.
duration: 45s
channels: 4
differ: true
encoders:
  - {at: [ashford, brennan-point], restarts: meaning, no_resends: true, no_statements: true}
  - {at: coralline, restarts: dates, whole: true, no_resends: true, no_statements: true}
watch: {reread: 1}
faults:
  - {at: 4s, every: 18s, times: 2, do: kill, to: ashford, role: encoder, for: 3s}
  - {at: 10s, every: 18s, times: 2, do: kill, to: brennan-point, role: encoder, for: 3s}
  - {at: 16s, every: 18s, times: 2, do: kill, to: coralline, role: encoder, for: 3s}
