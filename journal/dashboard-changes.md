# Changes from the dashboard, and tables that fit

Date: 2027-01-05. Status: in force.

## Changes from a browser

Operators wanted to start, pause and cancel evacuations from the dashboard. Until now a controller refused every change that carried an `Origin`, because a browser
shows its client certificate on behalf of any site.

| option | why it was chosen or not |
| --- | --- |
| a session with a token against forgery | the controllers would have to share it, and it proves no more than the next option |
| **the `Origin` must be the controller's own, and a custom header must be present** | it needs no state, and either check is enough by itself |
| the same without TLS | refused: a site that points its own name at a controller passes both checks |

Only the calls that direct evacuations are let through. None of them can lose data, so a flaw in the page's script cannot be used to delete a disk.

`tidewater dashboard` listens on loopback, where any user of the machine can send any header. So it passes a change on only with a random key, which it prints in its URL.

## Large fleets

Only the sections in sight poll, lists of disks and VMs are filtered and paged by the controller, and the event log is cut to 200 entries there. The overview and the capacity
page still fetch every host, every 3 and 5 seconds. A test opens the pages on a registry of 2,000 hosts and 40,000 disks, and bounds the number of elements.

## Tables

The table library can wrap cells to a width, but it breaks ids and paths in the middle, and those are what operators copy. So a table that is too wide loses its minor
columns, and then has its widest columns moved below each row. Output to a pipe is left as it was, so that `grep` still finds whole rows.
