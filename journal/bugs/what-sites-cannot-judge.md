# A worse copy can air if nothing shows which site is right (a limit)

**Found by** a model's reading of the manual's limits.

In each row, two runs give every node the same input until the slot must be listed, and need different copies published.

| What airs | The run in which that is wrong | The run in which it is right |
|---|---|---|
| A blank or damaged copy, after the wait | The third site's good copy comes after promise 5's bound. | That site's encoder has died. |
| Two sites' still or silence, against a third that differs only slightly | Those two are frozen, and the programme is almost still. | The programme is a still, and the third site's path adds noise. |
| One site's pictures, while two are blank | That site has just been routed another programme. | The other two have lost their input. |
| One of two encodings that differ in a detail | Its logo is the wrong one. | The other's is. |

`status` names each site that differs, and `status --slot` says why a copy won. Damage that is alike at two sites has [its own argument](feed-burst-inside-a-picture.md).

**A second reading,** by a model that did not write the argument, found that each row holds. The stores gave up well before the first row's bound, which was [a bug](good-copy-loses-with-time-left.md).
