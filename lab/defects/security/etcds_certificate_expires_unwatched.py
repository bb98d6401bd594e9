"""One member of etcd has a certificate that expires in a day, and every controller's is good for a year. `certificate_expiry` should name that
member until its certificate is renewed."""
from rigs.secured_etcd_rig import *

ash = Secured('ash'); issue('controller', 'ash', ash.tls['etcd'], '--valid-for 1d'); start_all()
if not until(lambda: f'etcd at {ash.ip}' in str(tw('alerts')), 20): verdict(True, 'no alert names the member', '')
issue('controller', 'ash', ash.tls['etcd'])
verdict(not until(lambda: not alerts(), 20), 'the alert outlasts the renewal', 'the alert fired until the renewal')
