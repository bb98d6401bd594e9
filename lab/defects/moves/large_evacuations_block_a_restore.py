"""`registry restore` fills each transaction to half of its limit of 1 MiB, and then adds one more entry. An evacuation's entry may be larger than the other half.
So a backup with such an entry, after a smaller one, can never be restored. That takes an evacuation of about 6,000 disks with hosts' names of 20 letters,
and it stays in the history after it has ended. This story uses names of 128 letters and 3,400 empty disks, and cancels its evacuations, to be quick.
With `control`, it stops at 2,800 disks."""
from rigs.operator_rig import *
import http.client, resource
from concurrent.futures import ThreadPoolExecutor
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
SOURCES = 'a' * 128, 'c' * 128  # One agent might not get enough descriptors.
start_controller(); [agent(it) for it in (*SOURCES, 'birch')]; hosts_up(*SOURCES, 'birch')
def create(number):
    c = http.client.HTTPConnection(IP, 7400)
    c.request('POST', '/v1/disks', json.dumps(dict(name=f'd{number}', size_bytes=4096, host=SOURCES[number % 2])), {'content-type': 'application/json'})
    return c.getresponse().status
def create_all(numbers):
    with ThreadPoolExecutor(32) as pool: assert (statuses := set(pool.map(create, numbers))) <= {200, 503}, statuses
def evacuate(): tw('evacuation cancel ' + tw(f'evacuate --host {SOURCES[0]} --host {SOURCES[1]} --hold')['id']); [tw(f'host uncordon {it}') for it in SOURCES]
create_all(range(2600)); evacuate(); evacuate(); evacuate()
create_all(range(2600, 2800 if CONTROL else 3400))
for attempt in range(6):  # The entries are in the order of their random ids.
    evacuate(); backup = back_up(); restored = run(f'registry restore {backup} --store {ROOT}/new{attempt}')
    print('sizes:', [len(json.dumps(v, separators=',:')) for k, v in sorted(json.load(open(backup))['entries'].items()) if k.startswith('evacuation')], 'exit', restored.returncode, restored.stderr.strip())
    if restored.returncode: break
verdict(restored.returncode, 'a backup of the registry cannot be restored', 'every backup is restored')
