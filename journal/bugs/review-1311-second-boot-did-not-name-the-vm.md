# A second boot's refusal did not say that the VM runs

Date: 2027-01-08. Finding: review 1311. Status: fixed.

The tests in `lab/hypervisors` were run at a load of 600, while all of etcd was stopped for up to 3 s at a time. One of `handovers` failed. Its second boot was rightly refused, but only because "a guest on ash is using db".
The words "is already running" needed a report of that host's libvirt service, which a new leader lacks at first.

Reading the test showed a plainer way to fail. It stops every libvirt service, migrates by hand, and expects those words. They came from the migration's entry, and that ends once the services have been silent for 10 s.
With a pause of 12 s put in after the migration, the test failed in the same way.

The registry knows where the VM last ran, and an operator needs to hear that the unknown guest is probably this VM. So the refusal now says both. With that pause the test then passed. No decision has changed, and neither has the test.
