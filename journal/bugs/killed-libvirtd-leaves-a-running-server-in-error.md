# A killed libvirtd left a running server in error

Date: 2027-01-09. Status: fixed. Found by an audit of the documents.

Nova gives a migration up when it loses its connection to libvirt, and neither finishes it nor rolls it back.

The driver now waits until libvirt says how the migration has ended, and then takes that step. If libvirt does not know why the guest has ended, the server is still put in error, and nothing is handed over.

The test is the story `openstack/killed_libvirtd_leaves_a_running_server_in_error.py`.

## Cost

Nova's migration waits until libvirt is back.
