about: Encoders send whole segments with video behind audio, and state nothing. One channel's gaps must still come in time.
duration: 45s
channels: 50
bitrate_scale: 0.005
differ: true
encoders: [{whole: true, video_lag: 400ms, no_resends: true, no_statements: true}]
faults:
  - {at: 8s, do: drop, channels: ch001, for: 6s}
  - {at: 22s, every: 6s, times: 3, do: drop, channels: ch002, for: 300ms}
