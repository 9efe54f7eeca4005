"""One replica's session with etcd: a lease, and a copy of the store that a watch keeps current.

A session begins by taking a lease and reading every key. It ends when the lease can no longer be
renewed, and the next one starts from nothing. The green threads here never touch the copy
themselves: they hand their news to the application's event loop through `post`.
"""

import logging
import time

from os_ken.lib import hub

from osprey.bugs import Bug
from osprey.etcd import HistoryGoneError, Record, StoreError

LOG = logging.getLogger("osprey")

_LEASE_TTL_S = 2
_RENEW_EVERY_S = 0.5
_RETRY_AFTER_S = 0.2
_MOST_WATCH_LAG_S = 1.0


def keep_sessions(etcd, bugs, post, listener):
    """Runs one session after another, for ever."""
    while True:
        lease = _insist(etcd.grant, _LEASE_TTL_S)
        records, revision = _insist(etcd.read_all)
        session = Session(etcd, bugs, post, listener, lease, records, revision)
        post(listener.on_session_began, session)
        session.run()
        post(listener.on_session_ended)
        # Our keys must go before we queue again, and the others need not wait for them to expire.
        _insist(etcd.revoke, lease)


def _insist(request, *arguments):
    while True:
        try:
            return request(*arguments)
        except StoreError as error:
            LOG.debug("etcd is not answering: %s", error)
            hub.sleep(_RETRY_AFTER_S)


class Session:
    def __init__(self, etcd, bugs, post, listener, lease, records, revision):
        self.lease = lease
        self.records = {record.key: record for record in records}
        self._etcd = etcd
        self._bugs = bugs
        self._post = post
        self._listener = listener
        self._applied_revision = revision  # how far `records` has got
        self._watched_revision = revision  # how far the watch has got, which may be further
        self._is_history_gone = False
        self._writing = set()
        self._written_at = {}  # by key: the revision of our last write to it

    def under(self, folder):
        return [record for key, record in self.records.items() if key.startswith(folder)]

    def can_write(self, key):
        """Not until our last write has come back by the watch, or we would make it twice."""
        return key not in self._writing and self._written_at.get(key, 0) <= self._applied_revision

    def write(self, key, condition, operation, expected=None):
        """Starts a write. If it succeeds, `expected` is taken for the key's value at once.

        Nothing is retried here. The listener hears when the write is over, and if the store still
        differs from what it wants, it writes again.
        """
        self._writing.add(key)
        hub.spawn(self._write, key, condition, operation, expected)

    def run(self):
        """Returns when the lease is lost, or must be taken for lost."""
        watcher = hub.spawn(self._watch, is_resumed=False)
        renewed_s = time.monotonic()
        due_revision, due_s = 0, renewed_s
        while time.monotonic() - renewed_s < _LEASE_TTL_S and not self._is_history_gone:
            asked_s = time.monotonic()
            try:
                is_alive, revision = self._etcd.renew(self.lease)
            except StoreError as error:
                LOG.warning("cannot renew the lease: %s", error)
                hub.sleep(_RETRY_AFTER_S)
                continue
            if not is_alive:
                break
            renewed_s = asked_s
            # A connection can die without a word. We know from the store's revision moving on.
            if self._watched_revision >= due_revision:
                due_revision, due_s = revision, asked_s + _MOST_WATCH_LAG_S
            elif asked_s > due_s:
                LOG.warning("the watch has fallen behind; opening it again")
                hub.kill(watcher)
                watcher = hub.spawn(self._watch, is_resumed=True)
                due_revision = 0
            hub.sleep(_RENEW_EVERY_S)
        hub.kill(watcher)

    def _watch(self, is_resumed):
        while True:
            from_now = is_resumed and Bug.LATE_WATCH in self._bugs
            start_revision = None if from_now else self._watched_revision + 1
            try:
                for records, revision in self._etcd.watch(start_revision):
                    if records:
                        self._post(self._apply, records)
                        self._watched_revision = records[-1].mod_revision
                    elif from_now and revision > self._watched_revision:
                        self._bugs.fired(Bug.LATE_WATCH, f"revision {self._watched_revision + 1}")
                        self._watched_revision = revision
            except HistoryGoneError:
                self._is_history_gone = True
                return
            except StoreError as error:
                LOG.warning("the watch broke: %s", error)
            is_resumed = True
            hub.sleep(_RETRY_AFTER_S)

    def _apply(self, records):
        for record in records:
            known = self.records.get(record.key)
            if known and known.mod_revision > record.mod_revision:
                continue  # our own later write is there already
            if record.value is None:
                self.records.pop(record.key, None)
            else:
                self.records[record.key] = record
            self._bugs.mended(Bug.STALE_REPLY, record.key)
        self._applied_revision = records[-1].mod_revision
        self._listener.on_store_changed(self)

    def _write(self, key, condition, operation, expected):
        try:
            succeeded, revision = self._etcd.transact(condition, operation)
        except StoreError as error:
            LOG.warning("cannot write %s: %s", key, error)
            succeeded = False
        if not succeeded:
            hub.sleep(_RETRY_AFTER_S)
        self._post(self._finish_write, key, revision if succeeded else None, expected)

    def _finish_write(self, key, revision, expected):
        self._writing.remove(key)
        if revision is not None:
            self._written_at[key] = revision
            # The reply and the watch come by different connections. If the watch was first, it
            # may also have brought another replica's later write.
            is_news = revision > self._applied_revision
            if expected is not None and (is_news or Bug.STALE_REPLY in self._bugs):
                known = self.records.get(key)
                if not is_news and (known is None or known.value != expected):
                    self._bugs.fired(Bug.STALE_REPLY, key)
                self.records[key] = Record(key, expected, 0, revision, 0)
        self._listener.on_store_changed(self)
