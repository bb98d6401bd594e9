"""The only controller restarts just after `vm adopt`, before the host's agent has heard of the new disk. The roll call gives that creation up, so the adoption
fails, and goes on only after the operator has deleted that disk. With `control`, the agent has made the disk by then.
The story answers for the host's libvirt service, so it looks only at what that service is told to do."""
from rigs.operator_rig import *
import urllib.request
def call(method, path, body=None):
    request = urllib.request.Request(f'http://{IP}:7400/v1/agents/ash/libvirt/{path}', body and json.dumps(body).encode(), {'content-type': 'application/json'}, method=method)
    return json.loads(urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=5).read() or 'null')
def answer():
    for number in range(1, 10**6):
        with contextlib.suppress(OSError):
            orders = call('GET', 'orders'); tasks[:] = orders['tasks'].values()
            done = {id: {'Done': {'Ok': json.dumps({'vda': dict(size_bytes=4 << 20, allocated_bytes=0)})}} for id, task in orders['tasks'].items() if 'Inspect' in task}
            web = dict(state='Running', memory_bytes=1 << 20, autostart=False, is_saved=False, disks=[])
            call('PUT', 'domains', dict(incarnation=1, number=number, surveyed_after=orders['mark'], memory_bytes=1 << 30, disks_follow=False, domains={'web': web}, tasks=done, problem=None))
        time.sleep(0.1)
tasks = []; begin('ash'); threading.Thread(target=answer, daemon=True).start(); time.sleep(1)
if not CONTROL: relays['ash'].holds = lambda *_: True
tw('vm adopt web --host ash')
if CONTROL: assert until(lambda: show('web-vda')['serving'], 10)
stop_controller(); lose_what_is_held(relays['ash']); start_controller(); hosts_up('ash')
def adoption(): return tw('vm show web')['adoption']
def is_copying(): return any('Adopt' in task for task in tasks) and show('web-vda')['serving']
until(lambda: is_copying() or adoption()['state'] == 'failed', 15); print(adoption(), tasks, alerts())
has_gone_on = is_copying()
if not has_gone_on: tw('disk delete web-vda'); tw('vm adopt web --host ash'); assert until(is_copying, 20), 'a new adoption fails too'
verdict(not has_gone_on, 'the restart has failed the adoption', 'the adoption goes on')
