"""Makes up the rows and the log lines of an online shop, for scripts/make-images.

    generate.py sql ROOT             prints a script for psql
    generate.py logs ROOT DIRECTORY  writes log files

How well data compresses depends on how much of it is unpredictable. So identifiers and tokens are
random, a few customers and products are far more popular than the rest, and free text follows the
word pairs of real English, which comes from the licences in the Debian root at ROOT.
"""

import collections
import datetime
import gzip
import json
import pathlib
import random
import re
import sys
import uuid

CUSTOMERS = 80_000
PRODUCTS = 20_000
ORDERS = 200_000
LOG_FILE_BYTES = 96 << 20

BROWSERS = [
    "Mozilla/5.0 (Windows NT 10.0; Win64; x64) AppleWebKit/537.36 (KHTML, like Gecko) Chrome/{}.0.0.0 Safari/537.36",
    "Mozilla/5.0 (iPhone; CPU iPhone OS 17_5 like Mac OS X) AppleWebKit/605.1.15 (KHTML, like Gecko) Mobile/15E{}",
    "Mozilla/5.0 (Linux; Android 10; K) AppleWebKit/537.36 (KHTML, like Gecko) Chrome/{}.0.0.0 Mobile Safari/537.36",
    "Mozilla/5.0 (X11; Linux x86_64; rv:128.0) Gecko/20100101 Firefox/{}.0",
]

rng = random.Random(1)


class Shop:
    """The source of made-up values. Its clock advances with each timestamp that it gives."""

    def __init__(self, root):
        licences = sorted(pathlib.Path(root, "usr/share/common-licenses").iterdir())
        words = re.findall(r"[A-Za-z]+[.,]?", " ".join(path.read_text() for path in licences))
        self.successors = collections.defaultdict(list)
        for word, successor in zip(words, words[1:] + words[:1]):
            self.successors[word].append(successor)
        self.words = sorted({word.lower() for word in words if word.isalpha()})
        self.clock = datetime.datetime(2026, 1, 1)

    def word(self):
        return rng.choice(self.words)

    def text(self, words_max):
        words = [rng.choice(self.successors["the"])]
        for _ in range(rng.randrange(words_max)):
            words.append(rng.choice(self.successors[words[-1]]))
        return " ".join(words)

    def time(self, mean_gap_seconds):
        self.clock += datetime.timedelta(seconds=rng.expovariate(1 / mean_gap_seconds))
        return self.clock


def popular(count):
    """Returns a number below `count`, of which small ones are much likelier."""
    return int(count ** rng.random()) - 1


def token(bits):
    return f"{rng.getrandbits(bits):0{bits // 4}x}"


def identifier():
    return str(uuid.UUID(int=rng.getrandbits(128), version=4))


def address():
    return ".".join(str(rng.randrange(1, 255)) for _ in range(4))


def price():
    return round(rng.lognormvariate(3, 1), 2)


def table(name, columns, indexes, count, row):
    print(f"CREATE TABLE {name} (id bigint PRIMARY KEY, {columns});")
    for index in indexes:
        print(f"CREATE INDEX ON {name} ({index});")
    print(f"COPY {name} FROM stdin;")
    for number in range(count):
        print(number, *row(number), sep="\t")
    print("\\.")


def sql(shop):
    def customer(_):
        first, last = shop.word(), shop.word()
        email = f"{first}.{last}{rng.randrange(100)}@{shop.words[popular(500)]}.example"
        street = f"{rng.randrange(1, 300)} {shop.word().title()} Street"
        home = json.dumps({"street": street, "postcode": rng.randrange(10_000, 99_999)})
        return identifier(), f"{first} {last}".title(), email, token(256), home, shop.time(60)

    def product(_):
        return token(40).upper(), shop.text(6), shop.text(150), price()

    def order(_):
        state = rng.choices(["delivered", "shipped", "paid", "refunded"], [85, 6, 5, 4])[0]
        payment = json.dumps({"method": "card", "reference": token(96), "ip": address()})
        note = shop.text(30) if rng.random() < 0.2 else "\\N"
        return identifier(), popular(CUSTOMERS), state, price(), payment, note, shop.time(20)

    def item(number):
        return number // 3, popular(PRODUCTS), 1 + popular(5), price()

    columns = "key uuid, name text, email text, password_hash text, home jsonb, created timestamptz"
    table("customers", columns, ["key", "email"], CUSTOMERS, customer)
    columns = "code text, title text, description text, price numeric"
    table("products", columns, ["code"], PRODUCTS, product)
    columns = "key uuid, customer bigint, state text, total numeric, payment jsonb, note text, placed timestamptz"
    table("orders", columns, ["key", "customer", "placed"], ORDERS, order)
    columns = "in_order bigint, product bigint, quantity int, price numeric"
    table("items", columns, ["in_order", "product"], 3 * ORDERS, item)
    # A database that is in use has old versions of rows, and the gaps that they leave.
    print("UPDATE orders SET state = 'archived' WHERE id % 7 = 0; VACUUM ANALYZE;")


def logs(shop, directory):
    visitors = [
        (address(), rng.choice(BROWSERS).format(150 - popular(40)), identifier())
        for _ in range(CUSTOMERS)
    ]
    pages = [f"/products/{rng.randrange(10**6)}/{shop.word()}-{shop.word()}" for _ in range(PRODUCTS)]

    def access_line():
        client, browser, _ = visitors[popular(CUSTOMERS)]
        page, referrer = pages[popular(PRODUCTS)], pages[popular(PRODUCTS)]
        if rng.random() < 0.2:
            page = f"/search?q={shop.word()}+{shop.word()}&session={token(64)}"
        status = rng.choices([200, 304, 302, 404, 500], [80, 12, 4, 3, 1])[0]
        return (
            f'{client} - - [{shop.time(0.02):%d/%b/%Y:%H:%M:%S} +0000] "GET {page} HTTP/1.1" {status} '
            f'{int(rng.lognormvariate(9, 1))} "https://shop.example{referrer}" "{browser}"\n'
        )

    def application_line():
        entry = {
            "time": f"{shop.time(0.02).isoformat()}Z",
            "level": rng.choices(["info", "debug", "warn", "error"], [70, 22, 6, 2])[0],
            "logger": f"shop.{shop.words[popular(40)]}",
            "trace_id": token(128),
            "span_id": token(64),
            "user": visitors[popular(CUSTOMERS)][2],
            "path": pages[popular(PRODUCTS)],
            "duration_ms": price(),
            "message": messages[popular(len(messages))],
        }
        return json.dumps(entry) + "\n"

    def fill(line):
        content = bytearray()
        while len(content) < LOG_FILE_BYTES:
            content += line().encode()
        return content

    messages = [shop.text(14) for _ in range(300)]
    for name, line in [("access.log", access_line), ("application.log", application_line)]:
        # The older file has been rotated and compressed, and cannot be compressed again.
        pathlib.Path(directory, f"{name}.1.gz").write_bytes(gzip.compress(fill(line), 6, mtime=0))
        pathlib.Path(directory, name).write_bytes(fill(line))


if __name__ == "__main__":
    {"sql": sql, "logs": logs}[sys.argv[1]](Shop(sys.argv[2]), *sys.argv[3:])
