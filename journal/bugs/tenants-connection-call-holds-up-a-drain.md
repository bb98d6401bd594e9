# A tenant's `os-initialize_connection` held up a drain

Date: 2027-01-09. Status: fixed. Found by independent testing of OpenStack.

The driver took any call that named a second host for a live migration, and made a successor that nothing ended.

`connections.py` now asks Nova before each attachment. A second host is accepted only while Nova has a task for the server.

The test is the story `openstack/tenants_connection_call_holds_up_a_drain.py`.

## Cost

Each attachment costs a request to Nova's API.
