about: A site's encoders, then a whole site, then a region, start with the wrong epoch in their own files, and must go by the plan.
duration: 70s
channels: 10
faults:
  - {at: 3s, do: misconfigure, to: ashford, role: encoder, by: 1s, for: 10s}
  - {at: 21s, do: misconfigure, to: brennan-point, by: 1s, for: 12s}
  - {at: 44s, do: misconfigure, to: north, channels: 50%, by: 2s, for: 10s}
