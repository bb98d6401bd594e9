# A host that came back with another address was turned away for good

Date: 2027-01-06. Finding: review 440. Status: fixed. Found by a tester of the core, in session 3.

## How it showed

A host rebooted and got another IP address. Its agent exited with 2, which systemd does not retry, and said that its name had been given to the agent at its own old address.

## Cause

[The fix of review 30](review-30-replaced-machine-takes-name-after-restore.md) counts an agent that proves a tenure as one that has been replaced. The registered directory proves a tenure too.

## Fix

Only a directory other than the registered one can be a former one. The registered directory keeps the name at a new address, once the old address is known to be silent.

If the machine id has changed together with the address, the directory may be a copy whose original still runs. That agent is still turned away, and the error now gives the true reason. [Review 561](review-561-container-with-a-new-address.md) says why it must be.
At first a copy that had the machine id too was taken for a reboot, which could lose writes: see [review 560](review-560-clone-takes-the-name-of-a-cut-off-host.md).

## Test

`a_host_keeps_its_name_at_a_new_address` in the controller's API tests, which was seen to fail without the fix. `a_copy_of_the_registered_directory_on_another_machine_is_turned_away` checks the other direction.

## Cost

None.
