# A failed promotion called for hosts that were up

Date: 2027-01-08. Findings: reviews 1233 and 1234. Status: the first is fixed, and the second is open.

`standby promote` onto a drive that does 6 requests a second gave up after 30 s, and said to bring the disk's hosts back or to recover it. The owner was serving all the while.
The error now says so, and gives the old advice only if the owner does not serve. Its test is the story `findings/promotion_onto_a_limping_standby_stalls_its_guest.py advice`.

The guest also stalls for about 7 s meanwhile (1234), because the destination of a move is never judged to limp. Refusing the command for a standby that limps would end that.
