# New controllers founded a second registry

**Found by** a model, testing the operator's tools. b108e9c6 has it.

**How it showed.** An operator followed the manual from one controller to three. The two new machines founded an empty etcd, the first kept its embedded store, and two leaders decided on the same disks (P14).

**Cause.** `join` founds an etcd for any new name on the list of controllers, and leaves the store of a controller that was set up before. Nothing compared the two.

**Fix.** `token create` refuses while the list has several controllers and the controller on the machine of the authority is set up with an embedded store. The manual now gives the steps. It cannot see the store of a controller on another machine, which only a setup by hand can make.

**Test.** `lab/defects/hosts/new_controllers_found_a_second_registry.py`.
