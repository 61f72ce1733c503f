about: A scheduler books 1,000 matches in a minute, while 100 channels are on air. Compare the lag in that window with the rest.
duration: 140s
channels: 100
differ: true
faults:
  - {at: 40s, do: create, count: 1000, by: 1h, for: 60s}
