about: One channel, and nothing goes wrong.
duration: 4s
channels: 1
