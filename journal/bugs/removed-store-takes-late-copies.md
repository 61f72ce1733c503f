# A store could be removed with an archived channel's only late copies

**Found by** the author of [late copies without a vote](../late-copies-without-a-vote.md), a model, and fixed by a second.

**How it showed.** A store took late copies of an archived match while no packager ran. `--can-stop` allowed its site to stop, the API took it out of the plan, and the match's clips kept their gap for good.

**Cause.** The API asked a store only about the active channels that a change took from it. `--can-stop` knew nothing of late copies, which used to be at two sites.

**Fix.** Every store that a change removes is asked, and stays while it has a late copy of any channel. One that does not answer can still be removed.
`--can-stop` refuses while the site has a copy from before the question that no archive has. Newer ones do not count, or subtitles that always trail would keep a site from ever stopping.
None counts until the version gate opens, since no archive fetches them before, and stores must be stopped to open it.

**Tests.** `TestAStoreWithLateCopiesOfAnArchivedMatchIsNotRemoved`, `TestASiteIsNeededUntilAnArchiveHasItsLateCopies` and `TestACopyIsUnfetchedUntilOneArchiveHasIt`.
