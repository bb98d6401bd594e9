# `/healthz` passed while the embedded store's drive hung

Date: 2027-01-09. Status: fixed. Found by the independent check of the promises.

Changes never ended, `/healthz` answered 200, and no alert fired. Health was judged by reads, which came from memory.

The store now knows how long its writer has been in one write. After 1 s it counts as taking no changes. After 10 s its callers get an unknown outcome, new changes are refused, and `registry_unhealthy` fires. So a command on a drive that needs over 10 s for a sync may exit 3.

The test is the story `drives/healthz_passes_while_the_stores_drive_hangs.py`.

## Cost

On a drive that needs over 10 s for a sync, commands may exit 3 and new changes are refused.
