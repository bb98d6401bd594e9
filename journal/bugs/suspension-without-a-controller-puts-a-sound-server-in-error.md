# A suspension without a controller put a sound server in error

Date: 2027-01-09. Status: fixed. Found by independent testing of OpenStack.

The driver asks a controller before it saves the guest, and passed that failure on as a fault of the server.

It now tells Nova that nothing has changed, so the server stays active.

The test is the story `openstack/suspension_without_a_controller_puts_a_sound_server_in_error.py`.

## Cost

Nothing. The suspension fails as it did, and the server stays active.
