# A cancellation that the service had missed left QEMU mirroring

Date: 2027-01-05. Finding: libvirt 22. Status: fixed. Found by the review of 7da652d4.

## How it showed

The service was down when an adoption was cancelled. QEMU went on mirroring, and the guest hung once the new disk had been deleted.

## Cause

Only the running task ended a copy, and a cancellation took that task out of the orders.

## Fix

The task stays in the orders until the service has confirmed its end, as [finding 10](libvirt-10-switch-after-cancellation.md) describes. An abort that fails is tried again, and is no longer only logged.

## Test

`a_service_that_has_missed_a_cancellation_ends_the_copy_before_it_confirms_it` in `crates/libvirt`. The scenario `adoption::a_cancellation_that_the_service_missed_ends_the_copy` passes.

## Cost

That of finding 10.

## Attempts to break it

The code was read for a service that restarts while it is stopping an adoption. The order stays until it is confirmed. But ending a copy early could crash QEMU, which [has its own entry](new-abandoned-copy-crashes-qemu.md).
