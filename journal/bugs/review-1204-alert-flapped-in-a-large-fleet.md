# An alert flapped in a large fleet

Date: 2027-01-08. Finding: review 1204. Status: fixed.

A check of the alerts looks at the hosts that have news, at 256 others in turn, and at those that a firing alert names. `handover_pending` for an idle successor names the successor's host, but is found by
checking the holder's. So in a fleet of 263 hosts it fired in every other check, and at 2,000 it would have in one of eight.

Each host whose check has raised an alert is now checked the next time too, whichever host that alert names. Only the story tests this, because it needs more than 256 hosts.
