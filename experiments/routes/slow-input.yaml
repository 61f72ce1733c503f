about: Coralline's input is half a second late. To compare with that site dead, add a fault that kills it.
duration: 38s
channels: 30
bitrate_scale: 0.01
differ: true
inputs:
  ashford: {delay: 35ms, jitter: 20ms}
  brennan-point: {delay: 120ms, jitter: 40ms}
  coralline: {delay: 500ms, jitter: 100ms}
