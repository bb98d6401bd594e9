"""A guest's memory is saved, and nothing touches its disk afterwards. That memory must be restored (P132, P133).

  fenced   An earlier hypervisor on that host was fenced, and is still connected.
  reboot   The agent is stopped in good order after the guest's pause, the save ends, and the host reboots.
  control  Neither happens.
"""

import pathlib

from rigs import hypervisors, loopback, rig

ROOT = pathlib.Path(rig.ROOT)
REBOOTED = f'mount --bind {ROOT}/boot /proc/sys/kernel/random/boot_id && exec "$@"'


def expect_restored(memory):
    assert hypervisors.on_disk() == 2, "the disk has changed"
    hypervisors.expect_served(hypervisors.restore(memory, "ash"), "a guest with sound memory")


def control():
    hypervisors.create("cedar")
    expect_restored(hypervisors.boot("ash", 2).save())


def fenced():
    hypervisors.create("cedar")
    old = hypervisors.boot("ash", 1)
    hypervisors.boot("birch", 1, "--force").shut_down()
    memory = hypervisors.boot("ash", 2, "--force").save()
    assert not old.writes(3) and old.is_connected(), "the old hypervisor is not fenced and connected"
    expect_restored(memory)


def reboot():
    hypervisors.create("cedar")
    vm = hypervisors.boot("ash", 2)
    vm.pause()
    rig.agents["ash"]["p"].terminate()
    rig.agents["ash"]["p"].wait()
    memory = vm.memory()
    vm.quit()
    (ROOT / "boot").write_text("5a5a5a5a-5a5a-4a5a-9a5a-5a5a5a5a5a5a\n")
    spawn = rig.spawn
    rig.spawn = lambda line, log: spawn(["unshare", "--mount", "sh", "-c", REBOOTED, "-", *line], log)
    loopback.start_agent("ash")
    hypervisors.await_agent("ash")
    memory.name = hypervisors.ended_run()
    expect_restored(memory)


hypervisors.play({case.__name__: (case, hypervisors.VHOST) for case in (fenced, reboot, control)})
