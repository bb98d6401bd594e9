# The controller's work follows what changes

## The problem

The reconciler was driven by changes, but alerts, grants, roll calls, failover, garbage collection and placement each walked every host or every
disk, up to several times a second. Each now reads an index, or the list of hosts whose last report had news (`fleet/attention.rs`).

## The question for a cluster

On one machine of 32 cores, 2,000 real agents with 6,000 writing guests reached the kernel's limit of 32,768 threads (32,683 were counted), and the
evacuation did not end within 260 s. So that run cannot say whether the controller meets its targets with real agents when it has cores of its own.
The smallest cluster that can say so has 8 machines for the agents, and one for each controller, each member of etcd and the rig.
