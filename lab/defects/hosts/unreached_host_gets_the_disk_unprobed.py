"""A guest on ash uses a disk on birch, and cannot reach cedar. The disk must not go there. With `restart` it is being moved there, and birch's
agent restarts while ash's is paused. With `promote` an operator promotes its sync standby there, which must work once birch is dead.
With `promote unheard`, birch has just been cut off from the controller, which so cannot call the promotion off. With `halting` as well, the controller
runs only for a moment in each second once it has taken the order.
In `control` ash can reach cedar, which must then get the disk."""

import os
import signal
import sys
import time

import nbd
from rigs import cluster

enter = cluster.network(["ash", "birch", "cedar"])
agents = {
    name: cluster.agent(name, f"--nbd-socket {cluster.ROOT}/{name}.sock", "200M", ip=f"10.9.0.{number}", prefix=enter[name])
    for number, name in enumerate(enter, 1)
}
cluster.start()
controller = cluster.started[-1]
cluster.tw("disk create db --host birch --size 16M")
guest, data = nbd.NBD(), os.urandom(65536)
guest.connect_uri(f"nbd+unix:///follow/db?socket={cluster.ROOT}/ash.sock")
guest.pwrite(data, 0)
if not cluster.IS_CONTROL:
    chain = "add table bridge f; add chain bridge f f { type filter hook forward priority 0; }"
    cluster.sh(f'nft "{chain}; add rule bridge f f iifname cedar oifname ash drop"')
said = ""
if "promote" in sys.argv:
    cluster.protect("db", "cedar")
    if "unheard" in sys.argv:
        cluster.sh(f"{enter['birch']} ip route add blackhole 10.9.0.100")
    if "halting" in sys.argv:
        cluster.spawn(f"{cluster.BIN} standby promote db")
        cluster.await_("the order", lambda: (it := cluster.show("db"))["moving"] or it["owner"] == "cedar")
    else:
        said = cluster.run("standby promote db", 8 if "unheard" in sys.argv else 90).said
    for _ in range(12 * ("halting" in sys.argv)):
        controller.send_signal(signal.SIGSTOP)
        time.sleep(0.9)
        controller.send_signal(signal.SIGCONT)
        time.sleep(0.1)
else:
    cluster.tw("move start db --to cedar")
    time.sleep(3)
    agents["ash"].send_signal(signal.SIGSTOP)
    agents["birch"].kill()
    agents["birch"].wait()
    cluster.spawn(" ".join(agents["birch"].args))
    time.sleep(1.5)
    agents["ash"].send_signal(signal.SIGCONT)
has_gone = cluster.until(lambda: cluster.show("db")["owner"] == "cedar", 8)
if has_gone != cluster.IS_CONTROL:
    cluster.verdict(True, f"the disk is on {cluster.show('db')['owner']}")
assert guest.pread(65536, 0) == data
if "unheard" in sys.argv:
    agents["birch"].kill()
    cluster.await_("the failover", lambda: cluster.run("standby promote db") and cluster.show("db")["owner"] == "cedar")
elif "promote" in sys.argv and not cluster.IS_CONTROL:
    assert "guest on ash" in said, said
    agents["birch"].kill()
    cluster.tw("standby promote db")
cluster.verdict(False, "", said)
