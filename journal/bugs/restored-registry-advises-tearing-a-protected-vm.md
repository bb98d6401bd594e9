# A restored registry advises tearing a protected VM

Date: 2027-01-09. Found by: independent testing of the operator's tools. Status: fixed.

## How it showed

The registry's backup was from before `vm protect`, and the owner was lost. The advised forced starts gave the VM a state that it never had.

## Cause

Only the record said that a VM has a common point. The standbys' agent even released its pins as soon as it got the restored record.

## Fix

A provisional record, which is one whose roll call has confirmed no owner, releases no pins. Under such a record, the pins that copies report count like the record's own word: in the advice, in the refusal of a forced start, and in `vm recover`.
That costs nothing, because no guest writes under a provisional record.

A registry that is lost with no backup does not know the VM's name or its disks, so `vm recover` cannot be used. The forced start then says that it may tear the VM, and demands `--own-point`.

## Test

The story of the same name, also with `standbys` and `lost`.
