# Replacing a member of etcd made the others safe to power off

Date: 2027-01-09. Status: fixed. Found by independent testing of the operator's tools.

`host wait --safe` rightly waited beside a dead member, and exited 0 at `etcdctl member remove`. Powering the host off then took the registry's majority.

Outside a rollout, any host that a service could never do without was excepted, so that a lone controller can be rebooted. With two members, that holds for both.
The exception now needs all of etcd to be on that host. So neither host of an etcd that has two members for good is ever called safe.

The test is `neither_of_two_members_is_safe`.

## Cost

Neither host of an etcd with two members is ever called safe.
