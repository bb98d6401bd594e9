"""TLS clients with self-made certificates, which no authority of the cluster has signed. Needs python3-cryptography."""
import datetime
from rigs.tlsrig import *
from cryptography import x509
from cryptography.hazmat.primitives import serialization as form
from cryptography.hazmat.primitives.asymmetric import ed25519

key = ed25519.Ed25519PrivateKey.generate()
def certificate(subject, issuer, is_authority, key=None):
    name = lambda text: x509.Name([x509.NameAttribute(x509.NameOID.COMMON_NAME, text)])
    key = key or ed25519.Ed25519PrivateKey.generate()
    made = x509.CertificateBuilder(name(issuer), name(subject), key.public_key(), 1, datetime.datetime(2020, 1, 1), datetime.datetime(2049, 1, 1))
    return made.add_extension(x509.BasicConstraints(is_authority, None), True).sign(key, None).public_bytes(form.Encoding.PEM)

def stranger(intermediates):
    path = f'{ROOT}/stranger-{len(intermediates)}.pem'
    secret = key.private_bytes(form.Encoding.PEM, form.PrivateFormat.PKCS8, form.NoEncryption())
    open(path, 'wb').write(secret + certificate('x', '0', False, key) + b''.join(intermediates))
    c = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT); c.check_hostname = False; c.verify_mode = ssl.CERT_NONE; c.load_cert_chain(path)
    return c

def plain(): return stranger([])

def long_chain():
    """Six layers of eight certificates that name each other as issuers, and 240 that match nothing."""
    layers = [certificate(str(depth), str(depth + 1), True) for depth in range(6) for _ in range(8)]
    return stranger(layers + [certificate('y', 'z', True) for _ in range(240)])
