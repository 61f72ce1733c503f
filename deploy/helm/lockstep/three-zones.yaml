# A whole Lockstep cluster in three zones of one Kubernetes cluster. Put in your own places and zones.
zones:
  ashford: zone-a
  brennan-point: zone-b
  coralline: zone-c
  north: zone-a
  south: zone-b
