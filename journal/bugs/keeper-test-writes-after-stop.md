# A test of cluster files failed now and then as its folder was removed

**Found by** a model that repeated the new tests on two busy cores: 11 of 815 runs of A test of restored stores, which has since gone with the editions,.

**Cause.** Stopping a test's host waited for its server, but a question to a peer could still end, and save the state. A real process would be gone.

**Fix.** A stopped host's keeper saves nothing more. No assertion or limit changed. 777 runs then passed.

**Cost.** None.
