# A failed attach left the volume attached in Tidewater

Date: 2027-01-09. Status: fixed. Found by independent testing of OpenStack.

The owner's agent died during an attach. The registry had the attachment, but Cinder stores a connector only after a success, so it never detached. The volume could not be deleted, and its server's other volumes stopped following it.

[The loop that compares both sides](../agreeing-with-cinder.md) now removes such an attachment and its label, and so does a deletion.

The test is the story `openstack/failed_attach_leaves_the_volume_attached_in_tidewater.py`.

## Cost

The driver compares its volumes with Cinder's at each poll, by default once a minute, and mends a difference only once it has seen it twice.
