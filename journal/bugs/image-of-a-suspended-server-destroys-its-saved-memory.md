# An image of a suspended server used its saved memory up

Date: 2027-01-09. Found by independent testing of the OpenStack drivers. Status: fixed.

After an image had been made of a suspended server, its resume was refused, and Nova deleted its memory.

Nova calls `_resume_guest_after_snapshot` after every snapshot, but starts QEMU only if it has suspended the server itself. The driver saw saved memory, made a successor, and handed the volume over to nobody.

The driver now makes successors there only if Nova will restore, and no start hands over unless its domain then runs. The test is the story `openstack/image_of_a_suspended_server_destroys_its_saved_memory.py`.

## Cost

Nothing. The driver makes fewer successors.
