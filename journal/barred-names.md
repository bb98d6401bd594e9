# Revoking a name without a date

Date: 2027-01-10. Status: in force.

## The problem

A revocation by name covered what was issued until then. So a certificate from a clock that was ahead escaped it, unless its serial number was known. And etcd, which knows only serial numbers, still admitted a controller's key whose number nobody gave.

## Telling the replacement from the old certificates

| option | why not, or why |
| --- | --- |
| The name is barred, and an operator admits each new serial number. | Every later renewal needs that step too, and so does a controller's machine that joins again. It remains as `tls admit`, for other authorities. |
| **The name is barred but for the next *series* of serial numbers.** | Chosen. `tls revoke --authority` leaves the series' number in the authority's directory. No earlier certificate can be of it, and issuing stays offline. |

The date still counts as well. A cluster that has lost every record of a revocation counts its series from the start again, and would otherwise let an old one back in.

Hosts and guests are not barred, because `host revoke` and `disk delete` have no authority at hand, and a host must be able to join again. So the leader still remembers the postdated certificates that it has seen.

## Keeping a key with no record out of etcd

The plan was to use etcd's own users, which are certificates' names, and to delete the guard's list and its restarts. That was tried by hand with etcd 3.4.23. After its user had been deleted:

| the key tried | result |
| --- | --- |
| a write | refused |
| a watch that was already open | still sent every change |
| the port for peers | admitted |

So users could replace neither the restarts nor the list. They would also be lost in a restore, could not tell a rotated key from its successor, and would lock out each controller or guard that nobody had added.
A guard that ends TLS itself would need no list and no restart. It would have to copy all of etcd's settings for TLS, and was not tried.

Instead a controller's series has only 1,024 numbers, and the guard lists all of each series that has ended. That covers both ports, and outlasts a restore as the list does.
The numbers are taken at random, because an authority that is restored from a backup would otherwise repeat its last ones.

This does not reach a certificate of another authority, or of version 11, whose number nobody has. Another authority has its own records. Tidewater's has too, unless its directory is lost or is older than that certificate.

## A revoked member

etcd checks no list when it calls a peer, so `tls revoke` removes a member that shows a revoked certificate. The command does that, and no loop does, because a loop would take a replacement that has not started yet for the lost member.
A member that this leader has never seen is known by its name.
