# A schedule backed nothing up, in silence

Date: 2027-01-10. Found by a model, testing archives. Status: fixed.

**How it showed.** The VM's name was mistyped, or the registry had forgotten its label.

**Cause.** No disk was due, so none was overdue.

**Fix.** `backup_overdue` fires for a scheduled VM without disks. The service does not refuse to start, because it may have other VMs to back up.

**Test and cost.** The stories.
