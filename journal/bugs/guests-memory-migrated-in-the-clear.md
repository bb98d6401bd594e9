# A guest's memory migrated in the clear under TLS

Date: 2027-01-09. Status: fixed. Found by an audit of the documents.

A capture of `vm move` showed text from the guest's memory. The libvirt service gave QEMU a plain TCP address, and the manual only warned of that.

| option | verdict |
| --- | --- |
| `--tls` by default | It needs certificates for QEMU on every host, so every existing cluster's migrations would fail. |
| **`--tunnelled` by default** | Chosen. It uses the connection between the two libvirt daemons, which is ssh by default. |

Where libvirt cannot tunnel, or its connection is plain TCP, the service migrates no running guest until it has `--migrate-option=--tls` or `--unencrypted-migration`. `vm_stuck` says so, and `upgrade finish` is refused.

The memory now passes through libvirtd and ssh, which is likely to be slower on a fast link. That was not measured. Nova's migrations are set up in Nova.

The test is `a_guests_memory_is_encrypted_by_default` in `lab/hypervisors`. It also checks that its capture finds the text in a plain migration.

## Cost

Memory passes through libvirtd and ssh, which was not timed. A host that cannot tunnel migrates no running guest until it has one of two options, and the service's report has a field for that.
