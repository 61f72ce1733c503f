# Users, roles and revocation

## Problem

Everyone shared `operator.pem`. Prometheus held a credential that could erase recordings, nobody could tell who had changed what,
and the only way to shut a leaked copy out was to replace the authority.

## Options

| Question | Chosen | Passed over |
|---|---|---|
| Where a role is | In the certificate's subject, so a node needs nothing else to check it | In the plan. A role could then change without a new name, but a node with no plan could admit nobody. |
| How an admin is spelt | As the unit `operator`, which `operator.pem` has always had. The role `operator` is spelt `limited-operator`. | The plain words. During an upgrade, an older node would have let every new operator erase. |
| Where a revocation is | The key `revoked` of the plan. It spreads as any change does, and needs no second mechanism once the plan is in the log. | A list in `ca.pem`, which must be copied to every host by hand |
| What is revoked | A name, for good. A name in the history then means one holder, and an old file cannot let it back in. | A serial number. A user who was issued twice would keep one key, and certificates are backdated, so a date does not work either. |

## What needs an admin

One function, `config.AdminOnly`, judges a change for both the editions and the API. It first listed what erases: a shorter retention or
hold, and a removed channel. But an operator who may change nodes can send an archive to another bucket, or take a region out. So it now
lists what an operator may do (channels, ladders and `drain_from`), and any other difference needs an admin.

A reader may not read archives or copies. An archive has a copy of the cluster file, with the feeds' passphrases. The file that a reader
fetches from a store is written afresh without them. It keeps the digests of the real one, or a console would fetch it for ever.

## Limits

- Commands that write straight to an archive check the role only as a courtesy. Whoever has the folder or the bucket's keys needs no role.
- A node that is cut off from the stores admits a revoked user until it hears.
- Nodes' and encoders' certificates cannot be revoked, and any of them can fetch the cluster file with its passphrases.
- An SRT stream id is not hidden from readers, since it tells the channels of one port apart.
