# A large evacuation could not be returned

Date: 2027-01-05. Finding: controller 22. Status: fixed.
Found by the review of 7da652d4.

## How it showed

`evacuation return` was refused as too large, after it had uncordoned the hosts.

## Cause

One transaction wrote both the evacuation's entry and the return's, and each lists every disk.

## Fix

The return's id is stored in the evacuation's entry first, beside the uncordons. A second transaction stores the return under that id. A request that comes in between takes the same id, so there is still only one return.

## Test

`an_evacuation_whose_entry_fills_most_of_a_transaction_can_be_returned` in `controller/tests/api/whole_vms.rs`. It failed without the fix.

## Cost

One more transaction. The formats are the same. An evacuation's own entry must still fit one transaction, and a larger order is refused before anything changes.
