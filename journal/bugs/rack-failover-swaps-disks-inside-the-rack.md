# A failover swapped disks inside its rack

**Found by** a model, testing moves and failovers.

**How it showed.** Two live hosts had each other's standbys. `failover --rack` listed both disks as promoted and as refused, and left them in the rack.

**Cause.** The command sent one order for each host, and none knew of the others.

**Fix.** A rack is one request, whose entries share an id. No standby on one of its hosts takes over, and no machine is restarted there. [The design](../one-decision.md) has the options.

**Test.** `no_standby_inside_a_rack_takes_over_when_that_rack_is_given_up`.

**Cost.** `--rack` needs controllers of this release, and takes at most 120 hosts, since its order is one transaction.
