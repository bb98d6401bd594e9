# Torture blamed a promotion that was rightly refused

Date: 2027-01-10. Status: the product was right, and the checker has been corrected.

**How it showed.** One run reported `MoveFaked` for a promotion that had been refused after its owner's power cut.

**Cause.** The checker excuses the move of a refused promotion only if that went to the standby, and took the standby from the last view before the command. In the record that view shows birch, moving to dogwood.
The views during the command show dogwood, and the promotion began on dogwood 1.7 s after the command.

**Fix.** A standby that is shown during the command counts too. The refusal must still quote the move's error. The saved record now passes.

**Test.** `a_refused_promotion_may_have_gone_to_a_standby_that_came_during_it_but_not_after`.
