"""What is left of attach_prints_dead_export.py. The owner loses power, and only then does a VM on another host ask for its export, before the controller has
missed the owner. docs/guests.md says that `disk attach` exits 3 if the owner is silent or does not serve. The command believes the owner's last report,
which is older than the command itself. It exits 0, and prints an export that is refused for good."""
from rigs.hosts import *
ctl, ash, birch = Host('ctl', 'controller'), Host('ash'), Host('birch')
start_all(); tw('disk create db --size 16M --host ash')
def works(uri):
    try: return put(open_uri(uri, 2), bytes(512), 0, 2)
    except (nbd.Error, RuntimeError): return False
assert works(tw('disk attach db --host birch')['nbd_uri']); time.sleep(1)
ash.power_off(); threading.Timer(2, ash.power_on).start()
result = run('disk attach db --host birch'); time.sleep(3)
assert until(lambda: works(tw('disk attach db --host birch')['nbd_uri'])), 'the disk is not served again'
verdict(result.returncode == 0 and not works(json.loads(result.stdout)['nbd_uri']),
        '`disk attach` was given after the owner had lost power, exited 0, and printed an export that never works', f'the command exited {result.returncode}, and printed no dead export')
