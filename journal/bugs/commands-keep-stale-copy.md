# Commands kept a stale cluster file if only packagers or archives' places had changed

**Found by** a model-run test of the operator's tools. With an earlier copy, `status` said OK of a cluster whose new packager hung, `takedown` did not name that packager, and `verify` read the archive's old folder.

**Cause.** Commands took the file in force only if its plan differed, since addresses and folders may be a host's own. Packagers and archives' places are not in the plan.

**Fix.** They also take it if the cluster has replaced the operator's copy, as `apply` already could tell.

**Cost.** A command whose copy has a host's own addresses fetches the file each time. An edited copy of a replaced file still passes for a host's own.

**Test.** [The control log](../plan-in-the-log.md) has since replaced this mechanism. The same fault is tried there by `TestCommandsGoByThePlanWithOrWithoutAQuorum`.
