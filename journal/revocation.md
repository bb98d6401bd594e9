# Revoking any certificate

Date: 2027-01-04. Status: in force.

## The problem

`host revoke NAME` printed "Revoked." for any name. After a typo, or with an operator's name, nothing was revoked and the certificate
still worked. The certificates of operators, viewers, guests and controllers could not be revoked at all. That was found by trying it.
Reading the code then showed five ways in which a revocation would not have held for those roles:

| gap | what closes it |
| --- | --- |
| An agent kept revocations only in memory, so it forgot them if it restarted while no controller answered. | It stores them in `DATA/revocations.json`, and loads them before it accepts a connection. |
| A controller accepted connections before it had read the registry, and the leader believed a request that a lagging controller passed on. | The controller that answers checks the caller's certificate on every request, after it has loaded the registry. |
| An agent reused its pooled connections to a controller. | It reconnects when the revocations of controllers change. |
| A revoked controller could still win the election, and then nobody could talk to the leader. | It withdraws from the election and closes its connections, until it has a new certificate. |
| A forwarded session was ended only by the owner, and only if the forwarding host was revoked. | The owner also ends it for a revoked guest, and the forwarding host ends it for a revoked owner. |

No option here was measured: they differ in what they allow, not in speed.

## Knowing that a certificate exists

`tls issue` works offline, so the cluster never hears of an operator's or a viewer's certificate.

| option | why not, or why |
| --- | --- |
| register each certificate with the cluster when it is issued | The first certificates are issued before a cluster exists, and other authorities would not do it. |
| have controllers record every name that connects | It misses a stolen certificate that has not been used yet, and it turns reads into writes of the registry. |
| **the authority's directory keeps a copy of what it issues** | Chosen. The command line reads it. A certificate file serves as proof too, once its chain is checked. |

The cluster itself knows its hosts, including removed ones, and its disks, which are the guests' names. `--force` is for the rest:
certificates from another authority's software or from before this change.

## What a revocation names

| option | what it misses |
| --- | --- |
| a role, a name and a time | It compares two clocks. It cannot void an old certificate while sparing its replacement, so a guest's key could not be rotated without an outage. |
| serial numbers | It misses every certificate that nobody has a record of. |
| **both, in one entry for each role and name** | Chosen. Revoking a name also sends the serial numbers that the authority lists, so those do not depend on a clock. |

An entry only grows, and there is no command to undo one. Issuing a new certificate under the same name is the way back.

Agents replace their list with each new set of orders, instead of keeping everything that they have ever heard. Keeping everything would
make revocations survive a restore of the registry, but one wrong or forged entry could then be removed only by editing a file on every host.

## The last operator

The cluster cannot count operators, since it does not know what was issued. It can know that one operator works: the caller. So a request
that would revoke the caller's own certificate is refused, and so is one that would revoke the leading controller's. The transaction also
requires the caller's own entry to be unchanged, so two operators cannot revoke each other at the same moment. There is no override, because
whoever has the authority can issue a replacement first.

## What is left

- etcd does not ask the cluster, so a revoked controller's key can write to it until an operator gives it the list that `tls crl` signs (added on
  2027-01-05). Controllers cannot do that themselves, because the authority's key stays off the hosts. Before, the only remedy was a new authority.
- `host revoke` does not revoke a controller of the same name. That certificate is often etcd's too, so replacing a host's key would take a member out.
- Every host is sent every revocation, at about 100 bytes each, and none is ever dropped. A cluster that revoked each departing tenant's
  certificate would need entries that expire, and orders that carry only the changes.
- An agent that talks only to a thief with a controller's key never hears that the key was revoked.
