# A handover from a fenced guest exited 0

Date: 2027-01-09. Found by independent testing of the promises. Status: fixed.

A migration's source and successor were fenced, and another guest booted on the destination. `disk handover --from RUN` then exited 0, because any holder on the destination was taken for the result of an earlier try.

The API now says in which run a holder's guest has booted. A repeated handover needs a holder that has brought memory, and a run in `--from` must lie between that boot and the holder's own run. This needs nothing new in the registry.
The record keeps no hosts of earlier runs. So a host in `--from` still passes if the other guest has itself migrated to that destination, and a run is the exact way to name the source.

The test is the story `hypervisors/handover_from_a_fenced_guest_exits_0.py`.

## Cost

The API has a new field, `booted_in`. A repeated handover that cannot be shown to be the same one is refused.
