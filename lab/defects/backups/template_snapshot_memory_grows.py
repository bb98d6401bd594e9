"""A disk is being made from a template over a slow link, while the template's guest overwrites 1.5 GiB in blocks of 4 KiB. The agent's memory
must not grow in step with that, because nothing else bounds it but the template's size. A copy that is given up passes too. A fix that only
sets a limit, as backups have, needs that limit to be below 1.5 GiB for this script. The control is the same load without the copy."""
from rigs.exports import *
start('--uplink', '8Mbit', '--compression', 'off')
tw('disk create template --size 1536M --host ash'); fio('ash', 'template', '--rw=write --bs=1M --iodepth=4 --size=1536M --refill_buffers')
tw('backup begin template --name tracked'); tw('backup end template --name tracked')  # So that the control's writes are tracked too.
def memory_under_load():
    load, samples = fio('ash', 'template', '--rw=randwrite --bs=4k --iodepth=32 --size=1536M', wait=False), []
    while load.poll() is None: samples.append(status('ash', 'RssAnon') / 1024); time.sleep(0.05)
    quarters = [sorted(samples[n * len(samples) // 4:(n + 1) * len(samples) // 4]) for n in range(4)]
    return [round(quarter[len(quarter) // 2]) for quarter in quarters]
memory_under_load(); control = memory_under_load()
create = spawn([BIN, 'disk', 'create', 'new', '--from', 'template', '--host', 'birch'], 'create')
assert until(lambda: (tw('disk show new').get('filling') or {}).get('bytes_copied'), 30, 0.2)
copying = memory_under_load(); growth = copying[-1] - copying[0] - max(0, control[-1] - control[0])
print(f'MiB of memory in each quarter of the load: {control} without the copy, and {copying} with it')
verdict(growth > 6 and create.poll() is None, f'memory grows by about {growth / 1.125:.0f} MiB for each GiB that is overwritten', 'memory is bounded')
