about: Pictures go black at one site, at two, and at all. Only then may black be published.
duration: 40s
channels: 4
differ: true
protect: {rotate: 10s}
watch: {bodies: 1}
faults:
  - {at: 4s, jitter: 2s, do: black, to: ashford, for: 6s}
  - {at: 16s, jitter: 2s, do: black, to: [any-site, any-site], for: 6s}
  - {at: 28s, jitter: 2s, do: black, channels: 50%, for: 4s}
