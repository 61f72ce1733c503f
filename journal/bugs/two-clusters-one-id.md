# Two clusters under one company's authorities had one id

**Found by** a model tester, on real processes.

**How it showed.** Production and staging each had an intermediate with the company's number as its `serialNumber`. Staging, on a copied cluster file, recorded into production's archive.

**Cause.** Lockstep's own later authorities carry the cluster's id in that attribute, and it was believed in any authority.

**Fix.** A new cluster's `ca.pem` states the id, from the authority's key, unless Lockstep made the authority. If the operator wrote `ca.pem`, `format` asks for that line.

**Not chosen.** Reading the attribute in another way. Stores and archives carry the id, so a cluster that already goes by such a number would have refused its own data. It keeps its id.

**Cost.** One line to add by hand, for those who issue certificates elsewhere under such an authority.

**Test.** `TestACompanysNumberDoesNotNameANewCluster`.
