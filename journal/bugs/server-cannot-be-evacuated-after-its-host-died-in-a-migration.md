# A server could not be evacuated after its host had died in a migration

Date: 2027-01-09. Status: fixed. Found by an audit of the documents.

Only the source removed a migration's second attachment, so Cinder refused the new host for "duplicate connectors".

The evacuation's destination now removes both. The migration's destination goes first, which fences a guest that waits there.

The test is the story `openstack/server_cannot_be_evacuated_after_its_host_died_in_a_migration.py`.

## Cost

Nothing. The evacuation removes one more attachment.
