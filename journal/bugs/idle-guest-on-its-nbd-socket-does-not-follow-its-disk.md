# An idle guest on its NBD socket did not follow its disk

Date: 2027-01-09. Found by independent testing of the exports. Status: fixed.

A guest on `DISK.nbd` was idle while its disk moved, and its host reached no controller. Its next write hung once the former owner had gone.

That socket's device did not pass `start` on, so the task that keeps a guest's route never ran. It does now. The test is the story `exports/idle_guest_on_its_nbd_socket_does_not_follow_its_disk.py`.

## Cost

An idle guest's host keeps a route to its disk, as a busy guest's does.
