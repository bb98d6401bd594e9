# Outdated memory on vhost-user is restored, and its guest gets only errors

Date: 2027-01-06. Finding: review 650. Status: fixed later, as [memory-was-guessed](memory-was-guessed.md) says. Found by a tester of the clients and connectors, in session 4.

## How it showed

This is the rest of [review 645](review-645-saved-memory-survives-a-round-trip.md). The restore exits 0 although it should be refused. Its guest writes nothing, and works once it has rebooted.

## Cause

libvirt shows the hook only the saved domain's XML. On NBD that names the attachment. On vhost-user it is the same for every stay on every host, and the attachment is only in the guest's memory.

## Why it is open

No fix was built. A hook cannot add to the XML of a boot, so a note of the attachment would have to be added by the service afterwards, and a quick save would lack it. The domain's log shows whether the last guest
ended with a save. But a refusal on that ground would also hit memory that is sound, such as that of a guest which was restored paused and never ran, and an operator could not override it.

## Test

The story, with `refusal`, is an expected failure.
