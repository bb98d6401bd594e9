# Clients took every descriptor of a controller

Date: 2027-01-10. Status: fixed. Found [on separate machines](../slow-answers.md).

**How it showed.** Three controllers that could each open 20,000 files were restarted under 10,000 hosts. Each logged that it had too many open files, loaded the registry, and aborted. The package's unit allows a million, and so is not affected.

**Cause.** The server accepted up to 32,768 connections, whatever its limit. The election and the lane for bulk work each make a runtime once the registry is loaded, and that needs descriptors. The panic's message was not kept, so this is from reading.

**Fix.** Clients leave 512 descriptors free, or a quarter of a smaller limit. Further connections wait in the kernel's queue.

**Test.** The story `registry/clients_take_every_descriptor_of_a_controller.py`. It shows the lack of descriptors, and not the abort.
