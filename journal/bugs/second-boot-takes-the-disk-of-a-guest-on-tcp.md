# A second boot took the disk of an idle guest on TCP

Date: 2027-01-09. Found by independent testing of the exports. Status: fixed.

## How it showed

An idle QEMU on TCP had no connection after its agent's restart. A second boot on the Unix socket got the next run and wrote. The first guest then reconnected, and went on with a disk that had changed under it.

## Cause

The agent took a client on TCP that had no connection for gone.

## Fix

Such clients [have left](../guests-that-may-still-be-there.md) only if every one of their connections has ended with NBD's goodbye. Otherwise a local process is refused, and told of `disk attach --new`.

## Cost

After a client on TCP has been killed, a boot on the same attachment's Unix sockets needs that command. The libvirt service needs none, because it ends such a run at each boot.

## Tests

`a_client_on_tcp_that_has_lost_its_connection_keeps_its_disk_until_it_is_fenced` is in `lab/acceptance`. The model catches `GoneWhenIdle`.
