# The installation let every user read the S3 secret

**Found by** an independent tester (a model) of the installation.

**How it showed.** `rsync -a` gave /etc/steadydisk the mode 0755 of the host's directory, and the worker accepted a credential file with
mode 0644.

**Cause.** Nothing restricted either mode.

**Fix.** A host's directory has no permissions for others. A worker refuses a file that every user can reach and read. Refusing by the
file's mode alone would have stopped the backups of installations whose directory protects it.

**Test.** `test_installation_does_not_expose_the_repository_secret`.
