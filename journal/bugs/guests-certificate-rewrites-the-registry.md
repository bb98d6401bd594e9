# A guest's certificate could rewrite a registry that was set up by hand

Date: 2027-01-09. Status: fixed. Found by an audit of the documents.

An etcd with `--client-cert-auth` alone took a guest's write, and nothing said so.

A controller has no certificate but its own with which to try that.

| option | verdict |
| --- | --- |
| Agents try with their certificates | It needs a new order and a new report, and comes too late to refuse a new cluster. |
| `doctor` tries | Nobody has to run it. |
| **The controller shows the authority's own certificate, with the wrong key** | Chosen. Go checks the chain and the host name before the signature, and its alert says which has failed. |

A controller begins no registry on such an etcd. An existing cluster gets `registry_unhealthy`, once its last agent is upgraded, and `upgrade finish` is refused. `tls issue` now gives every controller the name that etcd must require, and refuses it to other roles.

An etcd that keeps others out only by a firewall or by its own users is refused too. So is one whose port for peers answers the leader without TLS, except on loopback, where a lone member has that port by default. A port with TLS that is advertised by a host name is not tested. Independent testing found that the first version also passed over a plain port with a name, and missed a URL that changed without a restart. `security/plain_port_for_peers_is_misjudged.py` tests both. The alerts were checked only with etcd 3.4.23 on Go 1.19.

The test is the story `security/guests_certificate_rewrites_the_registry.py`, also with `peers`, `peers plain` and `upgraded`.
