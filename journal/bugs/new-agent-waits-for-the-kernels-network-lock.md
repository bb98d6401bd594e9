# An agent's main thread waited for the kernel's lock on the network

Date: 2027-01-09. Found by: a whole run of the tests on an overloaded machine. Status: fixed.

## How it showed

Every disk of a torture run was slow at the same moments, and one recovered 6 s late. Minutes later, the main threads of up to 112 agents were seen waiting in `kernfs_fop_readdir` and `rtnl_dump_ifinfo`. That the one caused the other is likely, but was not shown.

## Cause

Each report listed `/sys/class/net` on the main thread, and so did the first search for addresses. The kernel holds both up while any interface is being made or removed.

## Fix

Both looks run on another thread, and a report takes their latest result. Only the first report waits for them.

## Test

`no_look_runs_on_the_callers_thread` checks where they run. No story holds the kernel's lock, because that would stall the whole machine.

## Cost

A report's word on whether its host runs a VM can be a second older, or as much older as the kernel has held the look up.
