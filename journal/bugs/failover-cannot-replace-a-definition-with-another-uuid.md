# A failover could not replace a definition that had another UUID

Date: 2027-01-09. Status: fixed. Found by independent testing of whole VMs under libvirt.

## How it showed

The VM's XML had also been defined on the standby's host. The failover chose that host, and could never define the VM there.

## Cause

Tidewater knows the VM's own domain by its disks, but libvirt replaces a definition only under the same UUID.

## Fix

The restart undefines that domain first, so the guest keeps its UUID. A namesake with other disks is still left alone.

## Test

The story of this name, which needs the real libvirt.

## Cost

The restart removes the definition that the standby's host had of that VM.
