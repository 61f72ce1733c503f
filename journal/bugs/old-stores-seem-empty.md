# During an upgrade, stores of `1de96a6f` seemed to hold nothing, and their members refused `apply`

**Found by** a model's reading of the changes since that release, before any of them was released.

**How it showed.** `status` said that the first upgraded site had the only copies, so `--can-stop` refused that site. An upgraded member would archive a channel,
or take it from a store, with no word on what the older stores still held. And `apply` of an export failed if it reached an older member first.

**Cause.** Older stores state no holdings, which was read as an empty statement. Older members refuse the field that names an export's revision.

**Fix.** Such a store's holdings are unknown, as a silent one's are. `status` names no last holder of its channels. A call that a member refuses for an unknown field goes on to the next.

**Cost.** An upgraded leader archives a match only once one of its stores is upgraded too.

**Tests.** `TestTheFirstUpgradedSiteIsNotTakenForTheLastHolder`, `TestNothingTakesAChannelFromAStoreThatMayNotFreeIt`, `TestAChangeGoesOnToTheNextMemberUnderOneKey`
