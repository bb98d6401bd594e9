# A tenant could add a volume to another's server

Date: 2027-01-09. Status: fixed. Found by an audit of the documents.

Cinder takes any server's id in an attachment, and the driver made that the disk's label.

`connections.py` now asks Nova whether it lists the volume for that server, or is building that server for the same project. So an attachment costs a request to Nova's API, and fails while that is down.

The test is the story `openstack/tenant_adds_a_volume_to_anothers_server.py`.
