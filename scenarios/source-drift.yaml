about: Source clocks run 2% fast or slow, which is a day of a bad crystal in a few minutes.
duration: 70s
channels: 10
faults:
  - {at: 2s, do: drift, channels: [ch001, ch002, ch003, ch004], ppm: 20000, for: 60s}
  - {at: 2s, do: drift, channels: [ch005, ch006, ch007, ch008], ppm: -20000, for: 60s}
  - {at: 40s, do: kill, to: any-site, for: 5s}
