# A failover started a VM with the template's UEFI variables

Date: 2027-01-05. Finding: review 70. Status: fixed. Found in session 1, during the fixes of the defects from the review of 7da652d4.

## How it showed

The failover exited 0, and the VM had lost its boot entries and its own keys for Secure Boot.

## Cause

The variables are in a file on the VM's host, and only the domain's XML was in the registry.

## Fix

The libvirt service stores that file, compressed, as part of the definition, and the task that restarts the VM writes it before it defines the domain. On the host where the guest last ran, the file that is there stays.
If the registry has no copy, the VM is defined and left to an operator, as one with a TPM is. Leaving every such VM to an operator would have ended automatic failover for all guests that boot with UEFI.

## Test

`uefi_variables_go_with_a_failover` and `only_an_operator_starts_a_vm_whose_uefi_variables_could_not_be_copied` in `machines/restarts.rs`, which were seen to fail without the fix.

## Cost

The definition has one more field, of at most 256 KiB, so the registry and its backups grow, and hold the variables. The service looks at each file once a second. A guest can change its variables at will, so each one's are
stored at no more than 4 KiB a second. The copy is asynchronous, like that of the XML: a change in the last seconds before the failure, or while the service is down, is not in it. The old host keeps its own file.
