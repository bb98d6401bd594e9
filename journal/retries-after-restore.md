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

## What remains

A store that is rolled back in place keeps its generation until a controller or a host notices. Until then
the check works only if the revision has fallen below the client's mark.
