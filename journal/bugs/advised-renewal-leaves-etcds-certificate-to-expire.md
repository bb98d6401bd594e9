# The advised renewal left etcd's certificate to expire

Date: 2027-01-09. Status: fixed. Found by independent testing of recovery.

`certificate_expiry` advised `tls issue`, which renews one directory. etcd has a copy of the controller's certificate, which nothing watched, so the registry was lost after a year.

The alert now advises `join`, which renews every certificate of a machine. The leader also makes a new connection to each member every 5 s, and the alert fires until the certificate that each shows is renewed.

The test is `a_renewal_leaves_no_certificate_to_expire_even_on_a_machine_that_was_down`, which follows the runbook word for word. The stories are `security/advised_renewal_leaves_etcds_certificate_to_expire.py` and `security/etcds_certificate_expires_unwatched.py`.

## Cost

The leader connects to each member of etcd every 5 s.
