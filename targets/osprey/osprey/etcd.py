"""The few calls to etcd that Osprey makes, through etcd3gw and etcd's JSON gateway."""

import json
from base64 import b64decode, b64encode
from typing import Any, NamedTuple

import requests
from etcd3gw.client import Etcd3Client
from etcd3gw.exceptions import Etcd3Exception

_PREFIX = "/osprey/"
_PAST_PREFIX = "/osprey0"
_TIMEOUT_S = 1.0
_MOST_CONNECTIONS = 32


class StoreError(Exception):
    """A request failed or timed out. A write may have been carried out all the same."""


class HistoryGoneError(Exception):
    """A watch was to start at a revision that etcd has compacted away."""


class Record(NamedTuple):
    key: str
    value: Any  # None if the key was deleted
    create_revision: int
    mod_revision: int
    lease: int


class Etcd:
    def __init__(self, address):
        host, port = address.rsplit(":", 1)
        self._client = Etcd3Client(host, int(port), timeout=_TIMEOUT_S, api_path="/v3/")
        self._client.session.trust_env = False  # no HTTP proxy
        pool = requests.adapters.HTTPAdapter(pool_maxsize=_MOST_CONNECTIONS)
        self._client.session.mount("http://", pool)

    def grant(self, ttl_s):
        return int(self._post("lease/grant", {"TTL": ttl_s})["ID"])

    def revoke(self, lease):
        try:
            self._post("kv/lease/revoke", {"ID": lease})
        except StoreError as error:
            if "lease not found" not in str(error):
                raise

    def renew(self, lease):
        """Returns whether the lease is still alive, and the store's revision."""
        reply = self._post("lease/keepalive", {"ID": lease})
        if "result" not in reply:
            raise StoreError(reply)
        return "TTL" in reply["result"], _revision(reply["result"])

    def read_all(self):
        reply = self._post("kv/range", _everything())
        return [_record(pair) for pair in reply.get("kvs", [])], _revision(reply)

    def transact(self, condition, operation):
        """Returns whether the condition held, and the store's revision afterwards."""
        request = {"compare": [condition] if condition else [], "success": [operation]}
        reply = self._post("kv/txn", request)
        return reply.get("succeeded", False), _revision(reply)

    def watch(self, start_revision):
        """Yields (records, revision), first with no records to say that the watch is in place.

        With no `start_revision` it starts from now. etcd3gw has a watch of its own, but that one
        does not tell when its connection breaks.
        """
        request = {"create_request": {**_everything(), "start_revision": start_revision or 0}}
        url = self._client.get_url("watch")
        try:
            with self._client.session.post(
                url, json=request, stream=True, timeout=(_TIMEOUT_S, None)
            ) as stream:
                for line in stream.iter_lines(chunk_size=None):
                    if line:
                        yield _changes(json.loads(line))
        except (requests.RequestException, ValueError) as error:
            raise StoreError(error) from error
        raise StoreError("the watch was closed")

    def _post(self, path, request):
        try:
            return self._client.post(self._client.get_url(path), json=request)
        except Etcd3Exception as error:
            raise StoreError(error.detail_text) from error
        except (requests.RequestException, ValueError) as error:
            raise StoreError(error) from error


def put(key, value, lease=0):
    return {"request_put": {"key": _key(key), "value": _encode(json.dumps(value)), "lease": lease}}


def delete(key):
    return {"request_delete_range": {"key": _key(key)}}


def created_at(key, revision):
    return {"key": _key(key), "target": "CREATE", "result": "EQUAL", "create_revision": revision}


def modified_at(key, revision):
    return {"key": _key(key), "target": "MOD", "result": "EQUAL", "mod_revision": revision}


def _changes(message):
    if "result" not in message:
        raise StoreError(message)
    result = message["result"]
    if result.get("canceled"):
        raise HistoryGoneError if "compact_revision" in result else StoreError(result)
    return [_record(event["kv"]) for event in result.get("events", [])], _revision(result)


def _record(pair):
    return Record(
        key=b64decode(pair["key"]).decode().removeprefix(_PREFIX),
        value=json.loads(b64decode(pair["value"])) if "value" in pair else None,
        create_revision=int(pair.get("create_revision", 0)),
        mod_revision=int(pair["mod_revision"]),
        lease=int(pair.get("lease", 0)),
    )


def _revision(reply):
    return int(reply["header"]["revision"])


def _everything():
    return {"key": _encode(_PREFIX), "range_end": _encode(_PAST_PREFIX)}


def _key(key):
    return _encode(_PREFIX + key)


def _encode(text):
    return b64encode(text.encode()).decode()
