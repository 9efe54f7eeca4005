"""Which replica is master of which switch, by etcd's usual recipe for an election.

Each replica that is connected to a switch queues for it, with a key that lives by its lease:

    queue/7/2   created at revision 31   <- the oldest: replica 2 is master of switch 7, in term 31
    queue/7/0   created at revision 40
    queue/7/1   created at revision 44

When replica 2 dies or loses the switch, its key goes, and replica 0 is master in term 40. Terms
only rise, so they serve as OpenFlow's generation ids, and as a fence for writes to the store.
"""

import time

from osprey import etcd
from osprey.bugs import Bug

# To share the switches out, each has a home replica, and the others queue this much later:
# after the switch has connected, and after they have joined the cluster, which takes longer.
HEAD_START_S = 0.15
JOINING_HEAD_START_S = 0.5


class Mastership:
    def __init__(self, replica, replicas, bugs, session):
        self._replica = replica
        self._replicas = replicas
        self._bugs = bugs
        self._session = session
        self._began_s = time.monotonic()
        self._heads = {}

    def has_master(self, dpid):
        return dpid in self._heads

    def fence(self, switch):
        """The condition under which a master may write what it has seen of its switch."""
        return etcd.created_at(self._key(switch.dpid), switch.term)

    def reconcile(self, switches):
        """Makes our keys match our connections, and our roles match the queues."""
        self._heads = {}
        for record in sorted(self._session.under("queue/"), key=lambda one: one.create_revision):
            self._heads.setdefault(record.value["dpid"], record)
            if record.lease == self._session.lease and record.value["dpid"] not in switches:
                self._withdraw(record)
        for switch in switches.values():
            self._reconcile_switch(switch)

    def _reconcile_switch(self, switch):
        ours = self._session.records.get(self._key(switch.dpid))
        head = self._heads.get(switch.dpid)
        is_queued = ours is not None and ours.lease == self._session.lease
        if not is_queued:
            self._queue(switch)
        if is_queued and self._term_of(ours) == head.create_revision:
            switch.take(head.create_revision)
        elif head is not None:
            switch.leave_to(head.create_revision)
        else:
            switch.let_go()

        if is_queued and head is ours and switch.term is None:
            self._bugs.fired(Bug.INHERITED_KEY, f"switch {switch.dpid}")
        else:
            self._bugs.mended(Bug.INHERITED_KEY, f"switch {switch.dpid}")

    def _term_of(self, ours):
        # A key that is left from before a restart moves to our new lease, and keeps its place in
        # the queue. So the revision at which we wrote it need not be the one that made it.
        return ours.mod_revision if Bug.INHERITED_KEY in self._bugs else ours.create_revision

    def _queue(self, switch):
        is_home = switch.dpid % self._replicas == self._replica
        due_s = max(switch.connected_s + HEAD_START_S, self._began_s + JOINING_HEAD_START_S)
        key = self._key(switch.dpid)
        if (is_home or time.monotonic() >= due_s) and self._session.can_write(key):
            value = {"dpid": switch.dpid, "replica": self._replica}
            self._session.write(key, None, etcd.put(key, value, self._session.lease))

    def _withdraw(self, record):
        if self._session.can_write(record.key):
            unchanged = etcd.modified_at(record.key, record.mod_revision)
            self._session.write(record.key, unchanged, etcd.delete(record.key))

    def _key(self, dpid):
        return f"queue/{dpid}/{self._replica}"
