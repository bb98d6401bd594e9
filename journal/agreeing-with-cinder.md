# Keeping Tidewater and Cinder in agreement

Date: 2027-01-09.

An operation of Cinder's driver is several requests. If one fails, or cinder-volume dies, Cinder never calls the driver about it again. Nor does it when it deletes an attachment that was only reserved.
Independent testing found attachments and labels that stayed for good, and blocked deletions, failovers and draining.

| option | verdict |
| --- | --- |
| Undo the steps in the failing call | That is not reached after a kill, and the undo usually fails for the same reason. |
| One request for each operation | Its outcome can still be unknown, and Cinder stores its own half afterwards. |
| The bridge compares | It would need Cinder's rights, and cannot take a volume's lock. |
| **One loop in cinder-volume compares** | Chosen. It is `agreement.py`. |

The loop runs with Cinder's poll of the back end, by default each minute. It looks at each volume that has changed, and at 100 others. It mends a difference that it has seen twice, because Cinder stores a result after the driver has returned.
While Cinder has an attachment without a connector, it waits three minutes. It detaches without force, so Tidewater refuses while a guest runs.

Enforcing the type at all times would delete a standby that an operator has added by hand. So the loop only adds protection, unless a creation, a retype or a copy of an image has marked the volume beforehand.

After each pass it reports what it could not mend, and the leader raises `volume_unmended` for each such disk. A report is believed for ten minutes. A disk cannot shrink, so a growth whose outcome was unknown may leave it larger than Cinder says.

`Interruptions` in `lab/openstack/tests` refuses each change of each of the driver's operations, withholds its outcome, and kills the service after it. It does not fail reads, or the calls of Nova's driver, which `Kills` covers in part.
