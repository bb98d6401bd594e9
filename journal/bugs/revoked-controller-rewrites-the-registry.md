# A revoked controller's key could still rewrite the registry

Date: 2027-01-09. Status: fixed. Found by an audit of the documents.

etcd accepted the key until an operator had made a revocation list, and had restarted each member with it.

`etcd-guard` now reads the revoked controllers from its member twice a second, and keeps a list that only grows. etcd reads that for each connection, and does not check its signature. An operator's own list is merged into it. To close open connections, the members restart 10 s apart.

So rotating a controller's key costs a rolling restart of etcd, and a cold start if one member is dead. Closing only the connections from unknown addresses was not chosen, because a guest behind NAT on a member's machine has that machine's address.

etcd checks no list when it calls a peer, so a member that was taken over must still be removed. A certificate whose serial number nobody gives, and that no member shows, is not on the list.
Both were [fixed later](revoked-key-outlasts-etcds-list.md). At first these were considered and put aside:

- Refusing a revocation that has no serial number would leave the key valid for controllers and agents too, just when the authority has been lost with its machine. For a name that has never been revoked, that case needs `--force` already.
- Having the leader remove a revoked member cannot be undone, whereas today a member comes back once its certificate is renewed.

The test is the story `security/revoked_controller_rewrites_the_registry.py`.
