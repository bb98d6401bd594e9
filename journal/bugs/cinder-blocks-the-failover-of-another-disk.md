# Cinder could block the failover of a disk that is no volume

Date: 2027-01-09. Status: fixed. Found by independent testing of security.

Cinder made a volume with the label of another disk's VM, and no standby. A VM's disks fail over together, so that disk stayed down.

Each handler checked some fields of its request, so a new field was allowed by default. The role was also parsed from the caller's display name.

The gate now passes every change by Cinder or Nova through `openstack::authorize`, which names every field and refuses a call that it does not list. A label must be that of a server of Nova's, or a UUID that only volumes have. The role comes from the certificate.

The test is the story `security/cinder_blocks_the_failover_of_another_disk.py`.

## Cost

Cinder and Nova are refused any call, field or label that the gate does not list.
