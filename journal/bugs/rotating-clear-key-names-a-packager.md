# With no region `url`, an MPD whose built-in keys rotate names a packager's own address (open)

**Found by** the model that fixed [the same for fixed keys](clear-key-names-a-packager.md). DASH viewers who cannot reach that packager get no licence. Giving a region a `url` avoids it.

**Tried.** A `data:` URL in each Period. Shaka settles on one licence URL when it loads, as its `DrmEngine` shows, so it would never get a later Period's key.

**Not chosen.** The request's `Host` would make regions' MPDs differ. Refusing the channel would stop `lockstep up --protect`, and every cluster whose viewers do reach that packager or use only HLS.

**Test.** `TestAClearKeyMPDWithRotationNamesNoPackagersOwnAddress`
