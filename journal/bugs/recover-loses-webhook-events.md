# `recover` loses the events that a webhook was still owed (open)

**Found by** a model's review of the manual, which admitted it.

**Cause.** Events wait only in the control log. Nodes' shares do not carry them, so a log that is rebuilt from shares lacks those that came after its last copy. It also forgets that later ones were delivered, so some come again.

**Not tried.** Putting the backlog into shares, as receipts are.

**Test.** `TestEventsThatAWebhookIsOwedOutlastARecovery` is marked.
