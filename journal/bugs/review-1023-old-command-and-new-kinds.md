# The previous command line could not read new kinds

Date: 2027-01-08. Finding: review 1023. Status: fixed.

Controllers serve the previous release's command line after `upgrade finish` too. It rejects a whole answer for one kind of event or alert that it does not know. Every change makes an `order`, and `host_overcommitted` needs no new feature to fire.

Such a caller gives its version, so it now gets no events of the new kinds. Leaving alerts out in the same way would have told a monitor that all was well. Each gets the nearest old kind instead, and its message begins with the true one.

The test is `events::the_previous_command_line_is_given_only_kinds_that_it_can_read`.
