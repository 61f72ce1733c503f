about: Every store is down for most of a window. Encoders that differ resend it, and one site's copies cross to another.
duration: 40s
channels: 10
differ: true
faults:
  - {at: 7s, do: kill, to: sites, role: store, for: 17s}
