# A reload closed a connection whose base had been deleted

**Found by** an independent tester (a model) of the clients.

**How it showed.** A client held `qemu:dirty-bitmap:monday`, and that snapshot was deleted by force. A reload closed the connection, and made every plain name of the gateway unclean.

**Cause.** The successor required the same tokens as the predecessor, and found none for the base, or that of a later snapshot with its name.

**Fix.** Only the export's own token must match. A base with another token counts as deleted, so its queries fail as before. If the client has named it without a
token, the old token stays in use, through later reloads too. Otherwise that client could reconnect, and take the later snapshot for its base.

The first version let each token match only one name, so a second tester (a model) lost a base that it had selected both with and without its token.

**Test.** `test_connection_with_a_deleted_base_survives` and `test_base_with_two_names_survives`.

**Cost and limits.** The messages are unchanged, so a successor of release 0.3.0 still closes such a connection.
