# `qemu+TCP:` passed for an encrypted connection

Date: 2027-01-10. Status: fixed. Found by reading libvirt's bug reports.

libvirt ignores the case of a URI's transport, and the service looked only for `+tcp:`. So it tunnelled a guest's memory through a plain connection, in a cluster with TLS. It now ignores the case too.

The test is `memory_is_unencrypted_only_without_tls_or_on_request`. Such a host now gets the same refusal and alert as one with `qemu+tcp:`.
