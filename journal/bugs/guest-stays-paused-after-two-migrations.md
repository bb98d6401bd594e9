# A guest stayed paused after two migrations in a row

Date: 2027-01-09. Status: fixed. Found by the random test of machines.

## How it showed

`virsh migrate` began in the moment for which an ordered migration keeps its guest paused. The guest was paused for good on the third host.

## Cause

libvirt keeps a guest paused that was so as its migration began. By the time that the hook asked, the registry no longer knew why it had been.

## Fix

The stamp of a guest that is made to arrive paused has the word `held`, until it has been resumed. libvirt reads the XML before it looks at the pause, so such a migration brings the word, and inherits the duty to resume the guest.
Refusing that migration was rejected, because the word outlasts the pause by a moment, and sound migrations would fail.

## Test

`a_guest_that_migrates_onward_before_it_has_been_resumed_is_resumed_there` in `machines/arrivals.rs`. The random test's operator no longer resumes any guest.

## Cost

`virsh migrate --suspend` in that same moment is resumed too.
