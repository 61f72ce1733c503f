# Stated bandwidths left out boxes and encryption

**Found by** a model-run match day. Encrypted 96k audio reached 117.7k against 115.2k, and clear 48k audio kept an alert firing.

**Cause.** The headroom was a fifth of the bitrate, but a fragment's boxes cost the same at any bitrate.

**Fix.** The default peak of a real encoder's track is at least its bitrate and its boxes. Manifests add what encryption would cost with a fragment for each frame.

**Cost.** Such tracks state more: 34 kbit/s for encrypted AAC at 48 kHz, and 39 for encrypted video at 25 frames a second.

**Test.** `TestAStatedBandwidthCoversBoxesAndEncryption`
