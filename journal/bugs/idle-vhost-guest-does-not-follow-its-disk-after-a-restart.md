# An idle guest on vhost-user did not follow its disk after its agent's restart

Date: 2027-01-09. Found by independent testing of the clients. Status: fixed.

A hypervisor had reconnected, and its guest was idle while its disk moved and its host reached no controller. Its next write hung once the former owner had gone.

The server opened the device, which keeps the route, only at a request. It now does so as soon as a running guest has a write session.

The test is the story `exports/idle_vhost_guest_does_not_follow_its_disk_after_a_restart.py`.

## Cost

An idle guest's host keeps a route to its disk, as a busy guest's does.
