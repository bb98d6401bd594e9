# A rebalancing made two hosts trade places

Date: 2027-01-08. Finding: review 1067. Status: fixed.

Any gain justified a move. So hosts at 17.11% and 11.40% became 11.41% and 17.10%, for a whole copy and a handoff. The gap between the two hosts must now narrow by a tenth of the fill that is moved.

The test is `balance::two_hosts_do_not_merely_trade_places`.
