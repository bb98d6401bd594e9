"""Five hosts in one rack each own a disk, whose standby is in another rack. They also have the standbys of two other disks. The rack falls silent.

Right: one alert fires within 7 s, says that those standbys' lag is unknown, and lists them on request. No other follows,
also when the rack returns. A host that dies elsewhere meanwhile has its own alerts, and so has a standby that is known to lack a write."""

from rigs.probe_rig import *

*rack, safe, other = fleet('a1:a a2:a a3:a a4:a a5:a safe:b other:c')
for host in (*rack, other):
    make(f'on-{host.name}', host, 1)
    protect(f'on-{host.name}', safe, '')
for disk in 'idle', 'written':
    make(disk, safe, 1)
    protect(disk, rack[0], '')
time.sleep(5)
for host in rack: host.signal(signal.SIGSTOP)
time.sleep(7)
if kinds() != [('hosts_silent', 'a1')]: leave(1, f'DEFECT: a silent rack has raised {kinds()}')
listed = sorted(it['disk'] for it in tw('alerts --all') if it['kind'] == 'standby_lag')
if listed != ['idle', *(f'on-{host.name}' for host in rack), 'written']: leave(1, f'DEFECT: the standbys of unknown lag are said to be {listed}')
write_all(follow('written'), b'x' * 4096)
other.signal(signal.SIGSTOP)
expected = [('host_down', 'other'), ('hosts_silent', 'a1'), ('standby_lag', 'on-other'), ('standby_lag', 'written')]
if not until(lambda: kinds() == expected): leave(1, f'DEFECT: after a further death the alerts are {kinds()}')
for host in rack: host.signal(signal.SIGCONT)
if not until(lambda: kinds() == [expected[0], expected[2]]): leave(1, f'DEFECT: after the return the alerts are {kinds()}')
fired = [it['message'] for it in tw('events --since 1h') if it['kind'] == 'alert' and it['state'] == 'firing']
if len(fired) != 4: leave(1, f'DEFECT: these have fired: {fired}')
leave(0, f'ok: {fired}')
