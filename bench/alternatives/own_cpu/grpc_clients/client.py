"""Writes one key of etcd's each second, through gRPC."""

import sys
import time
from contextlib import suppress

import grpc  # type: ignore[import-untyped]

_KEY_AND_VALUE = b"\x0a\x01k\x12\x01v"  # a PutRequest

put = grpc.insecure_channel(sys.argv[1]).unary_unary("/etcdserverpb.KV/Put")
while True:
    with suppress(grpc.RpcError):
        put(_KEY_AND_VALUE, timeout=2)
        print("written", flush=True)
    time.sleep(1)
