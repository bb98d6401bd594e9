"""A standby whose drive is slow is promoted without its owner, takes a write, and is killed. The registry is restored from before the failover, and every
host returns. The new owner had not stored the proof of its epoch yet, so the disk waits for an operator."""
import subprocess
import time

from rigs.loopback import (
    OLD,
    agents,
    back_up,
    begin,
    connect,
    hosts_up,
    kill,
    protect,
    restore,
    show,
    start_agent,
    start_controller,
    tw,
    until,
    verdict,
    writes,
)

begin('ash', 'birch')
tw('disk create db --size 16M --host ash')
protect('db', 'birch', '--sync')
backup = back_up()
slow_renames = 'inject=/^rename:delay_enter=3s'
tracer = subprocess.Popen(['strace', '-f', '-o', '/dev/null', '-e', 'trace=/^rename', '-e', slow_renames, '-p', str(agents['birch']['p'].pid)])
time.sleep(2)
kill('ash')
tw('standby promote db')
assert writes(connect('birch', 'db'), OLD, wait=30)
kill('birch')
tracer.wait()
restore(backup)
start_controller()
start_agent('ash')
start_agent('birch')
hosts_up('ash', 'birch')
verdict(not until(lambda: show()['serving'], 30), f'30 s after every host is up, the disk waits: {show()["waiting"]}', 'the disk is served')
