# A guest's host that takes no connection blocks a failover from a hung drive

Date: 2027-01-09. Found by: an attempt to break a fix. Status: fixed.

[A standby waited for each guest's host to answer](standby-takes-a-disk-out-of-its-guests-reach.md), even if the owner served nobody. No release had that.

The leader now names no guests to the standby once it knows of a flaw in the owner, other than silence. An owner that is hung and also cut off from the leader must still be stopped first.

The test is the story of the same name.

## Cost

A failover from a flawed owner does not check that the guests' hosts can reach the standby.
