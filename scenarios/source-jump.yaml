about: Source clocks jump forwards and backwards, by less and more than a segment.
duration: 60s
channels: 10
faults:
  - {at: 4s, jitter: 2s, do: jump, channels: [ch001, ch002], by: 700ms}
  - {at: 4s, jitter: 2s, do: jump, channels: [ch003, ch004], by: 30s}
  - {at: 4s, jitter: 2s, do: jump, channels: [ch005, ch006], by: -700ms}
  - {at: 4s, jitter: 2s, do: jump, channels: [ch007, ch008], by: -15s}
  - {at: 35s, do: kill, to: any-site, for: 3s}
