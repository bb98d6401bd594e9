# Exit 1 could follow a change

Date: 2027-01-10. Status: the promise was wrong, and has been corrected.

P84 said that exit 1 means that nothing has changed. The commands' own help has always said "refused, or failed for good". `failover`, `evacuate --exec`, `disk verify --repair` and the recovery of an unfinished copy
can do a part of their work and then fail. Undoing a failover is not possible, and another exit code would break the scripts that know these four.

So P84 now says what the codes mean, and demands that such a command says what it has changed.
The story demanded the old words. It now checks that a refusal changes nothing, and that this failure names the cordon.
