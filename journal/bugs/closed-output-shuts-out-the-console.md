# With secrets on `live`, the console could not play

**Found by** a model-run test of a cluster whose outputs have secrets.

**Cause.** Its page asked as a viewer with no secret, and got 403.

**Fix.** A page that is refused plays through the console, which adds the secret.

**Test.** `TestThePreviewShowsTheCDNsSecretOnlyToThePlansPackagers`.
