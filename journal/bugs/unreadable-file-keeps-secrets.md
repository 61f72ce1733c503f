# A secrets file that could not be read kept its old secrets for good

**Found by** a model that read the manual's limits. An operator who replaced the file with one of the wrong owner, or deleted it, left a leaked secret valid until the packager restarted.

**Cause.** Secrets were kept through a failed read, for a file that is being replaced. That had no end.

**Fix.** They last through ten failed reads, and the output then answers 503. A lack of descriptors or memory does not count, since a crowd can cause that.

**Cost.** Such a mistake now takes the output off that packager after about 10 s.

**Test.** `TestAFileThatStaysUnreadableAdmitsNobody`
