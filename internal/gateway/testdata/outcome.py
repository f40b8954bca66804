"""Prints how Python's etcd3 sees a put that fails: python3 outcome.py ADDRESS"""
import sys

import etcd3

try:
    etcd3.client(*sys.argv[1].split(":"), timeout=60).put("k", "v")
except etcd3.exceptions.ConnectionFailedError as error:
    print(dict(error.__context__.trailing_metadata() or ()).get("ledgerwatch-outcome", "unknown"))
