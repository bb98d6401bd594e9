# A retry that a replaced registry refuses has an unknown outcome

Date: 2027-01-04. Status: in force.

## The problem

Exit status 1 promises that a command did not take effect. The controllers keep that promise across
retries by storing each request's result in the transaction that makes its change. Those results are lost
with the registry. A torture run showed the consequence: the first try of a command took effect, the
registry was lost before the client had the response, and the new registry refused the retry. The
command exited 1, although the hosts knew of the change.

## Options

1. Answer every refused retry as unknown once the registry has ever been restored. This needs no change
   to the client, but every later election would turn refusals into exit 3. It also misses an empty
   replacement that no host has yet reported to, because that registry does not know it is a replacement.
2. Send the age of the first try, and compare it with the age of the generation. A controller that has just
   started knows that age only from wall clocks, and no promise may rest on a clock.
3. Have the client read the registry's generation and revision before its first try, and send them with
   every try. This costs one more round trip for each change, on the same connection, and no registry read.

## The decision

We chose option 3, with option 1 for clients that do not send the mark. The check is in the HTTP gate and
not where results are stored, because several handlers refuse a request before they reach that code. It
applies to every refused retry, even one whose refusal was stored: the stored refusal may itself come from
the new registry, where it still serves to keep later tries from taking effect.

A mark from a controller that is a moment behind can only turn a refusal into an unknown outcome, which is
safe. The cost of the extra round trip was not measured.

## A retry that would succeed

The first version looked only at refusals, on the wrong guess that a retry which succeeds is harmless. In a
torture run, `disk attach --force` made attachment 6 in the lost registry. Its retry made attachment 5 in the
new one, and exited 0. Five seconds later a late host reported attachment 6, which fenced the running guest.

So a retry with no stored result is no longer carried out if the mark says that results may be lost. The
check is in `Controller::decide`, under the same generation as the transaction. We considered guarding only
`disk attach`, but a repeated promotion or creation has the same fault, and a new command would be unsafe by
default. Guarding everything would make harmless commands exit 3 just when an operator needs them. Commands
about hosts, racks and revocations are therefore exempt, and all others are guarded. The price is exit 3 for a
command whose first try did nothing, if a generation began between its tries.

A fresh `disk attach` can be fenced by a late host in the same way. It could wait for every host, but one dead
host among 2,000 would then stop every failover, and a registry that started empty does not know which hosts to
wait for. Merging attachments never revives a fenced one, so the cost is a stopped guest and not a second
writer. docs/registry.md states this limit.

## A first try that outlasts a rollback

The second wrong guess was that only a retry can span two registries. A controller can keep its leadership while
a majority of etcd goes back. In a torture run, `disk attach --force` had fenced a guest, and was waiting for its
host to make the socket. It then read the older record, did not find its attachment, and exited 1.

A response of any kind now counts only if the generation in which the request was decided has outlasted the
handler. Otherwise the client tries again, and gets the stored result if the registry has kept it, or else exits 3.
The check is in the HTTP gate, because many handlers wait after their change.

## What remains

A first try that is delayed until after the replacement is not marked as a retry, and is carried out.

A store that is rolled back in place keeps its generation until a controller or a host notices. Until then
the check works only if the revision has fallen below the client's mark.
