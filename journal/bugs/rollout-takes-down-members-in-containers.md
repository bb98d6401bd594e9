# A rollout took down members of etcd that ran in containers

Date: 2027-01-09. Found by: a review of the documented limits. Status: fixed.

## How it showed

Two members ran on hosts of a rollout, in containers with addresses of their own. Both hosts were handed out at once.

## Cause

An agent reported only the addresses of its own network namespace, as they were when it started.

## Fix

It also reports those of every namespace in which it sees a process of etcd or Tidewater, and looks again every 30 s. The leader's rule is unchanged.
Treating a veth like a VM's tap was rejected. It would stop the rollouts of every host that has any container, and would miss macvlan.

It costs one read of each process's name in 30 s. A container that is younger than that may be unknown, and a host whose container starts after its agent is done that much later.
An agent from which `/proc` hides other processes sees no container.

## Test

The story of the same name. It replaces the case `container` of the story about VMs, which had only a veth pair, with no process behind it.
