# What "done" is measured against, and who may lift a cordon

Date: 2027-01-09.

Seven bugs had two causes. The baseline of a turn was erased or taken anew at four places, and every check passed without it. The cordon was one bit that several orders set and cleared.

## The baseline

| option | verdict |
| --- | --- |
| Keep it in the turn until the host is done | Not enough. A later rollout starts from the broken host, and old rollouts expire. |
| **Keep it in the turn, and in the host's entry while a patch holds that** | Chosen. Renewing it only adds demands. `host uncordon` is how an operator gives it up. |

An empty host has no stream, so no report shows that its port is closed.

| option | verdict |
| --- | --- |
| Have another agent connect | It is the true path, but needs a new task, and a witness that may itself be broken. Not built. |
| **Have the leader connect, before and after** | Chosen. If a firewall always keeps the controllers from that port, nothing is learnt, and each turn takes up to 4 s longer. |

A kept standby must have caught up or be advancing, with no error. Demanding that it has caught up would fail a sound host whose backlog outlasts `--host-timeout`.

## The holds

A host has up to two holds: an operator's and a patch's. The stored bit stays as their sum, so nothing that only asks "is it cordoned?" has changed.
A third hold for each evacuation was considered. The manual promises that a return uncordons its hosts, and scripts cordon a host before they evacuate it, so an evacuation shares the operator's hold.

A patch's hold counts towards etcd's majority. By itself that could stall the next rollout, which might drain another member first and then wait for the held one. So the scheduler is offered no other member until that one is out.
