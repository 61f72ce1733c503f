# `apply` ignored an edit if the file's path was spelt differently from `--config`

**Found by** a model-run test of the control API and the operator's tools.

**How it showed.** A retention that had been shortened by mistake was put back, and `apply` found nothing to change.

**Cause.** The paths were compared as text, so the file became its own base.

**Fix.** The files themselves are compared.

**Tests.** `TestAFileIsKnownThroughALink`.
