# UEFI variables were left behind under libvirt 9.0

Date: 2027-01-09. Status: fixed. Found by independent testing of whole VMs under libvirt.

## How it showed

With `<os firmware='efi'>`, a move of a VM that was shut off, and a failover, exited 0 and gave the VM new variables.

## Cause

Tidewater looked for `<nvram>` in the stored definition, and that libvirt puts it only in the running domain.

## Fix

Such a domain has variables unless its loader is stateless. A file that is not named is at libvirt's usual path, so the state `Unnamed` is gone.

## Test

`firmware_that_libvirt_chooses_has_variables_although_no_file_is_named` in `crates/libvirt`.

## Cost

Such a domain must be started before it can be moved, and the registry stores its variables.
