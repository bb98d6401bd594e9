# Damage in an older series stopped a restore

Date: 2027-01-10. Found by a model, testing archives. Status: fixed.

**How it showed.** One bit in an old point of a disk's former VM kept its newest point from being restored.

**Cause.** Any point that could not be read was an error.

**Fix.** It is passed over if a sound point is known to be later.

**Test and cost.** `the_later_series_is_found_whatever_the_clocks_say_and_whichever_other_object_is_lost`.
