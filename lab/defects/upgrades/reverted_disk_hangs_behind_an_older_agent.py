"""A disk has once been reverted, under the last release. Its owner's agent is then upgraded, and the other host's is not yet.
A guest on vhost-user boots there, and a tool reads the plain export. Both must be served (P83).
Instead they hang, because the owner answers with a message that the older agent cannot decode.
The control leaves the revert out.
"""

import sys

from rigs import upgrades

# isort: split
from rigs import loopback, rig, vguest

rig.BIN = old = upgrades.previous_binary()
upgrades.controller(binary=old)
for name in "ash", "birch":
    upgrades.agent(name, "--reserve", "8M", binary=old)
upgrades.hosts_up("ash", "birch")
rig.tw("disk create db --size 16M --host ash")
tool = loopback.connect("ash", "follow/db")
assert loopback.writes(tool, 1, wait=30), "the disk cannot be written"
tool.shutdown()
rig.tw("snapshot create db --name before")
if "control" not in sys.argv:
    assert rig.until(lambda: rig.tw("snapshot revert db --name before") is not False, 60, 0.5), "the revert is refused"

upgrades.kill(upgrades.controllers[0])
upgrades.controller()
upgrades.restart("ash")
assert rig.until(lambda: loopback.reads(loopback.connect("ash", "follow/db")) == 1, 60), "ash does not serve"
upgrades.hosts_up("ash", "birch")

answers = {"a tool": loopback.reads(loopback.connect("birch", "follow/db"), wait=30)}
answers["a guest"] = vguest.Guest().connect(rig.tw("disk attach db --host birch")["socket"]).read(seconds=30)
hung = " and ".join(who for who, value in answers.items() if value != 1)
upgrades.verdict(hung, f"{hung} on birch got no answer in 30 s. The alerts are {upgrades.alerts()}", "both are served")
