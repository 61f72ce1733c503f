# A reader's export, once applied, set a feed's passphrase to `hidden-from-readers`

**Found by** a model-run test of the control API and the operator's tools.

**How it showed.** An operator applied a change that a reader had drafted. The feed's passphrase was then a public constant.

**Cause.** The placeholder has the length of a valid passphrase.

**Fix.** Wherever a channel gets its keys, an address that differs from the plan's only by the placeholder keeps the plan's passphrase. Any other address with the placeholder is refused.

**Not chosen.** Refusing it in the parser, since a reader's own commands parse such files. Carrying the passphrase over to an edited address, which may lead to somebody else.

**Tests.** `TestAHiddenPassphraseNeverBecomesARealOne`.
