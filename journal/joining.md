# Joining with a token

Date: 2027-01-05. Status: in force.

## The problem

A trial as a new user counted 47 commands in the guide. Every host's private key was made on a workstation and copied with `scp`, and etcd needed 18
settings, two of which are all that keeps a guest's certificate out of the registry. The guide now has 13 commands, and a test runs them from the page.

## Where the authority's key lives

| option | for | against |
| --- | --- | --- |
| on a workstation, as before | no host has it | a join needs that workstation to be reachable |
| in the registry, as in k3s | any controller can issue | it is then in every backup and on every member of etcd, and revoking a lost controller achieves nothing. etcd must also run before its own members have certificates |
| on every controller | likewise | likewise for a lost controller, and single use needs agreement between them |
| **on the first machine, in a service of its own** | one copy to guard; no controller or agent can read it; works before etcd has a majority | no joins or renewals while that machine is down; root there can issue anything; the operator must back it up |

Joins are rare and can wait, and a stolen key cannot be revoked, so we chose the last. The service has its own port. The API's port still speaks to nobody
who has no certificate. Tokens are files beside the key, so a registry that is rolled back cannot bring a used token back.

## What a token allows

A token is made for one name. A token for any name would have needed a check against the registry, which the first controllers cannot reach yet, and single
use means one token for each machine anyway. The authority's own list of issued certificates says whether a name is taken.

Three traps were found while designing it:

- etcd admits any certificate that names `controllers.tidewater.internal`, and QEMU trusts any that names the address it dialled. So nothing but the public key
  is taken from a request, and a certificate names only the address that the request came from. The cost is that joining does not work through NAT.
- An answer can be lost, so a machine may ask again with the same keys. If it then got new certificates, a thief could escape a revocation by name, which covers
  only what was issued before it. So the first answer is stored, and repeated.
- Every host has a certificate from the pinned authority. The pin alone would let any host collect tokens, so the service's certificate has a name that no
  token can obtain.

## What failed

etcd tells systemd that it has started only once it has a majority. The first version let it wait for that without limit, and so the first machine to return from a
power cut did not finish booting. The guide's test found it. etcd now counts as started as soon as it has a log.

## Left out

`init` fixes the set of controllers, because etcd's static bootstrap has no moment at which a second member has been added but is not running. Growing from one
controller to three is done by hand. Certificates are not renewed automatically; joining again renews them.
