# With no region `url`, an MPD whose built-in keys rotate names a packager's own address

**Found by** the model that fixed [the same for fixed keys](clear-key-names-a-packager.md). DASH viewers who cannot reach that packager get no licence. Giving a region a `url` avoids it.

**Tried.** A `data:` URL in each Period. Shaka settles on one licence URL when it loads, as its `DrmEngine` shows, so it would never get a later Period's key.

**Not chosen.** The request's `Host` would make regions' MPDs differ. At first, refusing the channel seemed too dear: it would stop `lockstep up --protect`, and every cluster whose viewers do reach that packager or use only HLS.

**Reasoned, and not built.** One `data:` URL cannot hold every later key, since a channel need not end. A URL with no host is resolved against the player's page, so it would break the viewers who do reach that packager from a page on another host.
What is missing is an address that viewers can reach, and only the operator has that.

**Fix.** Such an MPD no longer guesses: from format version 5 its Periods name no licence server, and a player must be given one, as hls.js always must. `lockstep up --protect` gives its first region a `url`. A warning from `validate` and `apply` was the first answer, but the API gave none, and the MPD still did not play.

**Refused after all.** The check that refuses oversized segments now refuses this too: in a new cluster's file, in `validate`, `apply` and the API, and when the last `url` is taken from an active channel. It is no part of parsing, so a stored plan opens, and spares a channel that was so already.
Archived channels are not read for a change of regions, since there may be a million. Their recordings name no licence server if the last `url` is taken out later, until one is given again. A cluster whose viewers use only HLS must now give a `url` that it does not need.

**Tests.** `TestAClearKeyMPDWithRotationNamesNoPackagersOwnAddress` and `TestRotatingBuiltInKeysNeedARegionsURL`
