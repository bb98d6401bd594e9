# `disk show` gave a path that did not exist

Date: 2027-01-08. Finding: review 1012. Status: fixed.

A record that is made from reports names an owner that does not exist, until a roll call has found the true one. `disk show` made a path from that owner's id. For a disk that was still in its imported file, this hid the one file that must not be deleted.

Such an owner now has the path of the newest copy that its host reports as having owned the disk. If the host reports none, the path is empty, which means that it is not known.
The same record has a size of 0, so the largest that any copy reports is shown instead.

Its story needed a running agent of version 11, and was retired with that.
