# The fleet's count of metrics depended on the machine's speed

Date: 2027-01-08. Status: fixed. It is a fault of the rig, and was found by reading the figures of runs that passed.

The rig allows a leader 199 series, to show that they do not grow with the fleet. With 75 standbys there are 156. But `tidewater_guest_latency_seconds` adds a series for each cause of each of the
20 slowest disks, for up to 5.5 s after their last request. A machine that adds the standbys within that time could thus count 216.

Each of those disks now counts once, and there may be no more than 20 of them.
