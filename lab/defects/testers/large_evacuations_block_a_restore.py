"""`registry restore` fills each transaction to half of its limit of 1 MiB, and then adds one more entry. An evacuation's entry may be larger than the other half.
So a backup with such an entry, after a smaller one, can never be restored. That takes an evacuation of about 6,000 disks with hosts' names of 20 letters,
and it stays in the history after it has ended. This story uses a name of 128 letters and 3,400 empty disks, and cancels its evacuations, to be quick.
With `control`, it stops at 2,800 disks."""
from operator_rig import *
import http.client, resource
from concurrent.futures import ThreadPoolExecutor
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
ASH = 'a' * 128
start_controller(); agent(ASH); agent('birch'); hosts_up(ASH, 'birch')
def create(number):
    c = http.client.HTTPConnection(IP, 7400)
    c.request('POST', '/v1/disks', json.dumps(dict(name=f'd{number}', size_bytes=4096, host=ASH)), {'content-type': 'application/json'})
    reply = c.getresponse()
    if reply.status == 409: print(reply.read())
    return reply.status
def create_all(numbers):
    with ThreadPoolExecutor(32) as pool: assert (statuses := set(pool.map(create, numbers))) <= {200, 503}, statuses
def evacuate(): tw('evacuation cancel ' + tw(f'evacuate --host {ASH} --hold')['id']); tw(f'host uncordon {ASH}')
create_all(range(2600)); evacuate(); evacuate(); evacuate()
create_all(range(2600, 2800 if CONTROL else 3400))
for attempt in range(6):  # The entries are in the order of their random ids.
    evacuate(); backup = back_up(); restored = run(f'registry restore {backup} --store {ROOT}/new{attempt}')
    print('sizes:', [len(json.dumps(v, separators=',:')) for k, v in sorted(json.load(open(backup))['entries'].items()) if k.startswith('evacuation')], 'exit', restored.returncode, restored.stderr.strip())
    if restored.returncode: break
verdict(restored.returncode, 'a backup of the registry cannot be restored', 'every backup is restored')
