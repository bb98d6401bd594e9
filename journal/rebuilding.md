# Rebuilding an owner's lost copy

Date: 2027-01-04. Status: in force.

**Problem.** An owner that came back emptied or rolled back stayed unavailable until someone promoted, even when the record
listed a sync standby as holding every acknowledged write. That listing is the only proof of a better copy that there is.

**Options.** Only the last was built, so there are no figures to compare.

- Seize, then move back. It needs nothing new, but the owner would change without anyone having asked.
- Let the host invent a copy, fill it, and swap once. A crash before the swap leaves a directory that no record names, and
  that nobody may delete while the swap might still land.
- **Name the copy in the record first** (`Change::Rebuild`). The standby fences the epoch and lends its point, and the filled
  copy asks for the next epoch (`Change::Supplant`). It is a seizure with the data brought over first, and races with a real
  one for the same epoch. The name lasts only as long as the listing, so whatever else happens gives it a tombstone.

**Checked** by the model, with the rebuilding ordered at any moment, even while the old copy still serves. Without the fence it
finds a lost write in 14 steps. The model does not roll the standby back as well.

**Costs.** The whole disk is fetched, outside the link budgets, and a crash starts that over: even a quarantined copy's bytes
are not reused. Guests wait meanwhile, so the alert offers `standby promote` instead. The standby is then compared by hash.

**A wrong guess.** The first model of the race with a promotion failed because it gave the new copy the id that the promotion
gives the successor. Controllers draw both at random.
