about: A site talks but does not hear, then hears but is not heard. Then the same for a region.
duration: 75s
channels: 10
faults:
  - {at: 3s, jitter: 2s, do: cut, to: ashford, one_way: true, for: 12s}
  - {at: 8s, do: drop, channels: 30%, for: 300ms}
  - {at: 21s, jitter: 2s, do: cut, to: everything, from: ashford, one_way: true, for: 12s}
  - {at: 26s, do: drop, channels: 30%, for: 300ms}
  - {at: 39s, jitter: 2s, do: cut, to: north, one_way: true, for: 10s}
  - {at: 55s, jitter: 2s, do: cut, to: sites, from: south, one_way: true, for: 10s}
