about: Encrypted channels are created and ended through the API while a site is silent, and each is judged from its first slot to its last.
duration: 26s
channels: 4
differ: true
protect: {rotate: 6s}
watch: {reread: 1}
faults:
  - {at: 1s, do: create, count: 4, fed: true, by: 10s, for: 4s}
  - {at: 2s, do: end, count: 2, by: 12s, for: 4s}
  - {at: 10s, jitter: 2s, do: cut, to: any-site, for: 6s}
