"""A spare machine stands in for birch and dies, and the host is removed. The controller is restarted. The first machine, now repaired, joins as birch
again and gets a disk. When somebody switches the spare on, it takes the name at once. The running agent exits, and its disk is unavailable.
With the argument `control`, the controller is not restarted."""
import os, sys
from rigs.loopback import *
def start_spare(): return spawn([BIN, 'agent', '--name', 'birch', '--rack', 'r', '--data', f'{ROOT}/spare', '--listen', f'{IP}:7550', '--nbd', f'{IP}:7650'], 'spare')
def await_down(): assert until(lambda: not any(host['up'] for host in tw('host list') if host['name'] == 'birch'), 20)
def await_standing(directory): assert until(lambda: os.path.exists(f'{ROOT}/{directory}/standing.json'), 30)
begin('ash', 'birch'); await_standing('birch'); kill('birch'); await_down()
spare = start_spare(); await_standing('spare'); spare.kill(); await_down(); tw('host remove birch')
if 'control' not in sys.argv: stop_controller(); start_controller()
start_agent('birch'); hosts_up('birch')
tw('disk create db --size 16M --host birch'); assert writes(connect('birch', 'db'), NEW)
spare = start_spare(); assert until(lambda: spare.poll() is not None or agents['birch']['p'].poll() is not None, 30)
verdict(reads(connect('birch', 'db')) != NEW, f'the removed machine has ousted the running one; alerts {alerts()}', 'the removed machine was turned away')
