"""Only the controller has been upgraded. It hears Nova's bridge, of which this release keeps a note in each host's entry. An operator takes a snapshot,
restores a deleted disk from an archive, and fails a host over. Each may be refused, but nothing may be stored that the previous release cannot read.
Its agents must go on getting orders, and the controller must be able to go back (P83, P119).

With `control`, the controller stays at the previous release."""
import urllib.request

from rigs import hosts_rig
from rigs.hosts_rig import *
from rigs.releases import previous_binary

OLD, ARCHIVE = previous_binary(), f'file://{ROOT}/archive --key {ROOT}/archive.key'
def report_nova():
    host = {'digest': '1', 'is_up': True, 'heartbeat': None, 'disabled_by': None, 'free_memory_bytes': 1 << 30, 'free_vcpus': 1, 'servers': {}, 'unmet': []}
    report = json.dumps({'hosts': dict.fromkeys(hosts, host), 'hosts_in_all': len(hosts), 'ended': {}}).encode()
    url = f'http://{ENV["TIDEWATER_CONTROLLER"]}/v1/bridge/report'
    urllib.request.build_opener(urllib.request.ProxyHandler({})).open(urllib.request.Request(url, report, {'Content-Type': 'application/json'}), timeout=60).read()

hosts_rig.BIN = OLD; agent('ash'); agent('birch'); controller = start()
for disk in 'db', 'old': create(disk, 'ash', 8)
protect('db', 'birch'); tw(f'archive init {ARCHIVE}'); tw(f'archive push {ARCHIVE} old'); tw('disk delete old --force')
controller.terminate(); controller.wait(); hosts_rig.BIN = OLD if IS_CONTROL else BIN; controller = start()

for _ in range(6): report_nova(); time.sleep(0.5)
for line in 'snapshot create db --name one', f'archive push {ARCHIVE} db', f'archive restore {ARCHIVE} old', f'archive restore {ARCHIVE} db --as new': tell(line)
stop('ash', signal.SIGKILL); await_('ash to be down', lambda: not all(it['up'] for it in tw('host list'))); tell('failover --host ash')
if tell('disk create later --host birch --size 8M').returncode: verdict(True, 'an older agent gets no orders')

controller.terminate(); controller.wait(); hosts_rig.BIN = OLD; agent('ash')
controller = spawn(f'{OLD} controller --listen {ENV["TIDEWATER_CONTROLLER"]} --store {ROOT}/store', 'controller')
until(lambda: controller.poll() is not None or hosts_up(), 90)
if controller.poll() is not None: verdict(True, f'the controller cannot go back: {sh("tail -1 controller.log").said}')
verdict(not until(lambda: all(it['serving'] for it in tw('disk list')), 90), 'the previous release does not serve every disk', 'the previous release works on')
