# A look at a saved VM's disk cost its memory

Date: 2027-01-09. Found by independent testing of the rules about guests. Status: fixed.

## How it showed

`qemu-img info` opened the attachment of a VM that was saved. libvirt could then not restore the VM, not even on an operator's word.

## Cause

Every process is a run, and any later run outdated saved memory. An operator's word used to override that, and [no longer may](../old-orders-and-overlays.md).

## Fix

An agent that has seen a run from its grant to its end, with no write, stores and reports that. The controller then accepts memory from the run before, for libvirt and for `--resume`, with no word from an operator. A guest that has started on vhost-user counts as having written.

The first version of this fix still failed in 19 of 60 tries on the Unix socket, as its tester found. It skipped a run that was listed already, and the upkeep often lists one from the record just before its first connection.
The libvirt service also still took such memory for outdated, so an evacuation moved its VM away. The service's orders now name the last run that may have written.

## Cost and remainder

A report has one more field. A refusal of outdated memory first waits for the host's next report. A tool that is killed, or that runs across a restart of its agent, still outdates the memory.

## Tests

`runs_count_as_unwritten_only_if_one_agent_has_seen_each_from_its_start_to_its_end` is in `ownership`. The model catches `UnnotedWrite`.
