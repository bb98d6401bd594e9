"""An evacuation's entry lists every disk with its host's name, and a return writes that list twice in one transaction, whose limit is 1 MiB.
So an evacuation of about half the size that is accepted cannot be returned. `evacuation return` exits 1 every time, after it has
uncordoned the hosts. With names of 20 letters that takes about 6,000 disks and standbys. This story uses names of 128 letters and 3,100
empty disks, and cancels the evacuation once some have left, to be quick."""
from rigs.controllers import *
import http.client, resource
from concurrent.futures import ThreadPoolExecutor
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
SOURCES = 'a' * 128, 'c' * 128  # One agent might not get enough descriptors.
start(' '.join([*SOURCES, 'birch']))
def create(number):
    c = http.client.HTTPConnection(IP, 7400)
    c.request('POST', '/v1/disks', json.dumps(dict(name=f'd{number}', size_bytes=4096, host=SOURCES[number % 2])), {'content-type': 'application/json'})
    return c.getresponse().status
with ThreadPoolExecutor(64) as pool: assert set(pool.map(create, range(3100))) <= {200, 503}
evacuation = tw(f'evacuate --host {SOURCES[0]} --host {SOURCES[1]}')['id']
assert until(lambda: tw('disk list --host birch'), 30, 0.5)
tw(f'evacuation cancel {evacuation}')
result = run(f'evacuation return {evacuation}')
print('evacuation return: exit', result.returncode, result.stderr.strip(), '; still cordoned:', any(h['cordoned'] for h in tw('host list')))
verdict(result.returncode == 1, 'an evacuation that was accepted cannot be returned', 'the return was accepted')
