"""Two players trade one sword back and forth. Kill the leader meanwhile: the sword is neither lost nor duplicated.

Usage: trade.py [ADDRESSES [SECONDS]]
"""

import sys
import time

import tillerkv

addresses = sys.argv[1] if len(sys.argv) > 1 else "127.0.0.1:7100,127.0.0.1:7101,127.0.0.1:7102"
end_time = time.monotonic() + float(sys.argv[2] if len(sys.argv) > 2 else 20)


def reset_game(tx):
    tx.clear_range(b"trade/", b"trade0")
    tx.set(b"trade/alice/sword", b"0")  # The value counts the sword's trades.


def trade_sword(tx):
    [(key, trade_count)] = tx.get_range(b"trade/", b"trade0")
    seller, buyer = ("alice", "bob") if key == b"trade/alice/sword" else ("bob", "alice")
    tx.clear(key)
    tx.set(f"trade/{buyer}/sword".encode(), b"%d" % (int(trade_count) + 1))
    return seller, buyer


db = tillerkv.connect(addresses)
db.run(reset_game)
trade_count = 0
while time.monotonic() < end_time:
    start_time = time.monotonic()
    seller, buyer = db.run(trade_sword)  # Retries through a failover, and applies the trade exactly once.
    trade_count += 1
    print(f"trade {trade_count}: {seller} -> {buyer} in {1000 * (time.monotonic() - start_time):.1f} ms", flush=True)
    time.sleep(0.2)

swords = db.snapshot().get_range(b"trade/", b"trade0")
assert [int(value) for _, value in swords] == [trade_count], swords
print(f"The sword exists exactly once, at {swords[0][0].decode()}, after {trade_count} trades.")
