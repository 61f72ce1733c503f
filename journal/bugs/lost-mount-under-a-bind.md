# Under a bind mount, a lost archive disk passed as mounted

**Found by** a model that compared the code with systemd's, and shown on real processes.

**How it showed.** A packager that started without its disk recorded into the bare folder, the stores freed the media, and `status` was OK. With the disk back, 12 of 12 segments answered 503.

**Cause.** It noted only the mount point. systemd's `ReadWritePaths=` and a container's volume are mount points with or without the disk. The kernel also spells a space as `\040`, so such a point was never noted.

**Fix.** It notes the mount's type, source and root too, and decodes the escapes. An empty folder is claimed only on the same mount, or on a whole file system, which is a new disk.

**Cost.** A new disk whose folder is bound from below its root needs `lockstep archive confirm --owner`, which the message names.

**Test.** `TestAFolderThatHasLostItsMountIsNotRefilled`
