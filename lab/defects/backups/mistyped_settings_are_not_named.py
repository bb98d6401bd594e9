"""Three common slips in the settings for S3 get messages that do not name them: an endpoint without http://, a key that ends in a carriage return, and a mistyped bucket.
For the last, an operator who wants to restore is told that the archive is missing, and to make a new one.

Each must work, or name the setting that is wrong. With `control`, nothing is mistyped."""
from rigs.bucket_rig import *

s3 = S3(); new_archive('s3://vault/prod'); unnamed = []
for bucket, variables, words in (('vault', {'AWS_ENDPOINT_URL': '127.0.0.1:8333'}, ('endpoint', 'http://')), ('vault', {'AWS_ACCESS_KEY_ID': 'id\r'}, ('access_key', 'access key')), ('valut', {}, ('bucket',))):
    done = tell(f'archive list s3://{"vault" if IS_CONTROL else bucket}/prod --key {ROOT}/key', **({} if IS_CONTROL else variables))
    if done.returncode and not any(it in done.said.lower() for it in words): unnamed.append(words[0])
verdict(unnamed, f'the messages do not name the {", ".join(unnamed)}', 'each works or is named')
