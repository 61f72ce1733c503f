about: With one site dead, each of the others loses frames, at every point of a slot, so that one copy must cross.
duration: 40s
channels: 4
bitrate_scale: 0.25     # enough for segments to be streamed in parts
faults:
  - {at: 2s, do: kill, to: ashford, for: 34s}
  - {at: 4s, every: 4300ms, times: 7, do: drop, to: brennan-point, channels: [ch001], for: 300ms}
  - {at: 5s, every: 4300ms, times: 7, do: drop, to: coralline, channels: [ch002], for: 300ms}
