# A refused retype let two servers attach one volume

Date: 2027-01-09. Status: fixed. Found by independent testing of OpenStack.

Cinder keeps the flag for multi-attach after the retype has failed, and the driver checked that only at creation. It took the second server for a migration.

`connections.py` now refuses a connection unless the attachment that waits for it is of the server that has the volume.

The test is the story `openstack/refused_retype_lets_two_servers_attach_one_volume.py`.

## Cost

A second server's connection is refused, even if Cinder calls the volume multi-attach.
