# A test of the dashboard clicked beside a link

Date: 2027-01-06. Status: fixed. Found by a developer who ran the controller's API tests on a busy machine, in session 3.

## How it showed

`an_evacuation_is_followed_live_and_no_message_becomes_markup` once waited three minutes for "Guest paused".

## Cause

The test clicks a move in order to follow it past its end. At that time the alerts and the move's details appear, and each shifts the link. The driver reports success even if the link has moved from under the pointer. The page shows the only active move anyway, so the next steps passed, and the details vanished when the move ended.

The failed run kept no picture of its page. Shifting the page by force during the click gave the same output in two of five runs. In the others the details showed the end just before they vanished.

## Fix

Every click of the tests is checked in the page. One that lands elsewhere is kept from the page, and made again. With that, the test passes although the page is shifted. It also checks at once that the move has been picked.
