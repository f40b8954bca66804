"""Python's etcd3 against a gateway: python3 client.py HOST PORT. It prints a receipt."""
import sys

import etcd3

client = etcd3.client(sys.argv[1], int(sys.argv[2]), timeout=60, grpc_options=[("grpc.default_compression_algorithm", 2)])  # gzip
client.put("py", "1")
assert client.get("py")[0] == b"1"
assert client.put("py", "2", prev_kv=True).prev_kv.value == b"1"
assert client.replace("py", "2", "3") and not client.replace("py", "2", "4")
assert not client.put_if_not_exists("py", "5")
t = client.transactions
assert client.transaction([t.version("py") == 3], [t.put("py", "6"), t.get("py")], [])[1][1][0][0] == b"6"
assert client.delete("py", prev_kv=True, return_response=True).prev_kvs[0].value == b"6"
client.transaction([], [t.put("bank/a", "10"), t.put("bank/b", "0")], [])
move = [t.value("bank/a") == "10", t.create("bank/paid") == 0], [t.put("bank/a", "3"), t.put("bank/b", "7"), t.put("bank/paid", "7")], [t.get("bank/a"), t.get("bank/b")]
assert client.transaction(*move)[0]
assert [got[0][0] for got in client.transaction(*move)[1]] == [b"3", b"7"]
assert client.status().leader.name == next(client.members).name

events, cancel = client.watch_prefix("py/")
client.put("py/b", "1")
client.put("py/a", "2")
assert [value for value, _ in client.get_prefix("py/")] == [b"2", b"1"]
client.delete("py/b")
for want in [("PutEvent", b"py/b", b"1"), ("PutEvent", b"py/a", b"2"), ("DeleteEvent", b"py/b", b"")]:
    event = next(events)
    assert (type(event).__name__, event.key, event.value) == want, event
cancel()

_, call = client.kvstub.Put.with_call(etcd3.etcdrpc.PutRequest(key=b"py"), metadata=[("ledgerwatch-receipt", "true")])
print(dict(call.trailing_metadata())["ledgerwatch-receipt"], end="")
