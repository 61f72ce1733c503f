# With no region `url`, an MPD whose built-in keys rotate names a packager's own address

**Found by** the model that fixed [the same for fixed keys](clear-key-names-a-packager.md). DASH viewers who cannot reach that packager get no licence. Giving a region a `url` avoids it.

**Tried.** A `data:` URL in each Period. Shaka settles on one licence URL when it loads, as its `DrmEngine` shows, so it would never get a later Period's key.

**Not chosen.** The request's `Host` would make regions' MPDs differ. Refusing the channel would stop `lockstep up --protect`, and every cluster whose viewers do reach that packager or use only HLS.

**Reasoned, and not built.** One `data:` URL cannot hold every later key, since a channel need not end. A URL with no host is resolved against the player's page, so it would break the viewers who do reach that packager from a page on another host.
What is missing is an address that viewers can reach, and only the operator has that.

**Fix.** Such an MPD no longer guesses: from format version 5 its Periods name no licence server, and a player must be given one, as hls.js always must. `lockstep up --protect` gives its first region a `url`. Plans are not refused, since HLS needs no such address, but `validate` and `apply` warn. A booking through the API gets no warning.

**Test.** `TestAClearKeyMPDWithRotationNamesNoPackagersOwnAddress`
