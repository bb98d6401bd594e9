# Hosts that run etcd or a controller stand in one line

2027-01-08. In force.

## The problem

Two of three hosts with etcd were both called safe to power off. A rollout needs the same rule, and must not be stopped by it in a trial where every daemon shares one machine.

## Which host runs a member

| option | why not, or why |
| --- | --- |
| a label that the operator sets | It is unsafe by default. |
| the kernel's id of the boot | etcd does not tell its own, and network namespaces share one. |
| the agent's `--listen` address | It misses an etcd on the management network, which is usual. |
| **that address, and else any address that the agent's machine has** | Chosen. An address that several agents have, or 127.0.0.1, belongs to none of them. |

A member in a VM or behind a proxy is not found.

## Which may go

- *Safe if the others are healthy now.* This is the defect: both are safe until one has gone.
- *The first by name.* A host that was called safe loses that when one with an earlier name is emptied, while its operator is already powering it off.
- **A line.** A host is safe only if a majority remains without it and all before it. First come those with a place in a rollout, then those that somebody has asked about, those that a rollout drains,
  cordoned ones, and the rest. Within each kind they keep the order in which they became both empty and of that kind.

Two drafts of the line were wrong. When it was ordered by emptiness alone, an idle host that was cordoned later overtook the one that had been called safe. And while a question counted for nothing, a host that
stayed cordoned and empty kept `host wait` from ever ending for the others.

The questions are not stored, so a new leader may call a second host safe while the first still runs. Places in a rollout are stored.

The members are probed after a host has got its place, and again after its patch. An agent is back seconds before its member of etcd, so the next host would otherwise go down too soon.

## The only controller

No wait can make its host safe. `host wait --safe` still exits 0 for it, because guests outlast every controller, and scripts for such clusters rely on that. A rollout is unattended, so it leaves that host waiting
unless it is given `--allow-controller-outage`.
