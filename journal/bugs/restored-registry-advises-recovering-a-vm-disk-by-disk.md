# After a restore from before a VM's protection, `host_down` advises recovering each of its disks alone

Date: 2027-01-09. Found by: an attempt to break a fix. Status: fixed.

That alert worded its own advice for standbys that the record does not name. It now asks whether they have a common point, and then advises `vm recover`.

The test is the story of the same name.

## Cost

Nothing. Only the advice has changed.
