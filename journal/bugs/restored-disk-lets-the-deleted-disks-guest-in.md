# A restored disk passed for the deleted one

Date: 2027-01-10. Found by: a model, testing clients and connectors. Status: fixed.

## How it showed

A disk whose name has over 20 characters was deleted, and restored from an archive. The old QEMU reconnected and wrote over a flushed write, and libvirt resumed the old disk's memory. It took no fault.

## Cause

Such a disk's serial number ends with the last 32 bits of its id, so a restore copied those bits. The names of exports and runs knew a disk by the same bits alone.

## Fix

A restored id has the UUID version 9, which says that its end is borrowed. `DiskRecord::tag` then mixes the id's two times into the bits that exports and runs use. Every other disk keeps its tag, and the archive's format is as before.

Two other ways were weighed. A serial number in the record would not survive a registry's loss. Moving it into the middle of the id would leave only 10 bits for the time at which the name was freed, and rounding that would refuse sound certificates.

## Test

`a_restored_disk_has_the_serial_number_of_the_deleted_one_and_none_of_its_other_names` in `serial.rs`, and `a_serial_number_is_restored_only_once_every_agent_tells_the_disk_from_the_deleted_one` among the API's tests.

## Cost

Version 12 would misread such an id. So until `upgrade finish`, a disk with such a serial number can be restored only under another name. A disk that version 12 has restored keeps its tag.
