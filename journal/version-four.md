# Version 4 of the gate

**Problem.** The fixes after `1de96a6f` added fields to presentation records and to the plan, and changed what packagers make of a slot. Only the changelog's order kept the releases apart.
In another order a URL had two bodies, and in any order manifests went back and forth. The upgrade tests had been loosened to pass.

| Option | Result |
|---|---|
| Document an order | That is what we had. Nothing refused another, and mixed packagers differed in every order. |
| A flag for each feature, in nodes' reports | We had two of those. Each had its own rule for a silent node, and neither kept a node from going back. |
| Render by the packager's copy of the plan | Regions hear of a change at different times, and recordings would change. |
| Render by the channel's date of creation | A channel that never ends would never get the fixes. |
| One version in the plan, repeated in each slot's record | Chosen |

The control log's leader opens the gate when every store and packager of the plan has lately reported that it reads version 4. Encoders do not count, since they decide and render nothing.
Stores then put the version into presentation records, so every region changes its rendering at the same slot.

An older node is then refused in four places: its votes log, its saved share of the plan, stores' envelopes, and every request to the control service.

**Cost.** The packager keeps the older rendering for older slots. A dead store or packager holds the fixes back until it is taken out of the plan.
