# `recover` failed if only the encoders knew of a webhook

**Found by** a model tester, on real processes.

**How it showed.** With every store's disk lost, `recover --yes` failed each time on the form of a webhook's secret, and the cluster stayed off air.

**Cause.** Encoders get the plan with its secrets hidden. A secret that nobody has becomes a random one, and that was not of the form that a webhook needs.

**Fix.** The package that hides each kind of secret also makes its random stand-in. The line that tells the operator what to set again names webhooks and stream keys.

**Cost.** None.

**Test.** `TestARecoveryTakesAWebhookWhoseSecretNobodyHas`.
