"""Makes a later release out of this one, with every kind of change that may roll."""

import re
import shutil
from pathlib import Path

import winnow

# Each of these records gets a further field. It is sent, even by those that omit defaults.
_RECORDS = {
    "farm/config.py": ["StoreAddress", "Access"],
    "farm/messages.py": ["Heartbeat", "Call", "Order", "Task", "Replay", "Replayed"],
    "farm/records/roster.py": ["Presence"],
    "farm/scheduling/claims.py": ["Claim", "Bulletin"],
    "farm/storage/access/calls.py": ["LedgerCall", "Report"],
    "farm/storage/access/members.py": ["Members"],
    "farm/storage/blobs/remote.py": ["Listing", "Stock"],
    "farm/storage/ledger/epochs.py": ["Fence", "Fenced", "Start"],
    "farm/storage/ledger/follower.py": ["LeaderOrder", "FollowerReceipt"],
    "farm/storage/ledger/greeter.py": ["Hello"],
    "farm/storage/ledger/routes.py": ["Probe"],
    "farm/storage/ledger/witnesses.py": ["Greeting"],
}
_FIELD = '    of_next: str = __import__("msgspec").field(default_factory=lambda: "new")\n'
_NEWS = 'msgspec.msgpack.encode({"type": "News"})'
# The last three send a new kind of message: to coordinators, to agents and to stores.
_EDITS = [
    ("__init__.py", winnow.__version__, "next"),
    ("farm/model/jobs.py", "\n    submitted_by:", '\n    of_next: str = "new"\n    submitted_by:'),
    (
        "farm/worker/agent.py",
        "        await self._bus.publish(subject, ",
        f"        await self._bus.publish(subject, {_NEWS})\n"
        "        await self._bus.publish(subject, ",
    ),
    (
        "farm/coordinator/node.py",
        "        for subject, orders in by_agent.items():\n",
        "        for subject, orders in by_agent.items():\n"
        f"            self._publish(subject, {_NEWS})\n",
    ),
    (
        "farm/storage/ledger/place.py",
        "            self.has_asked = True\n",
        "            self.has_asked = True\n"
        "            with contextlib.suppress(Exception):\n"
        "                last = self._caller.members.voters[-1]\n"
        '                await self._caller.ask(last, "news", 0, int, 1)\n',
    ),
]


def next_release(folder: Path) -> Path:
    """Gives a folder for PYTHONPATH."""
    source = shutil.copytree(Path(winnow.__file__).parent, folder / "winnow")
    for file, old, new in _EDITS:
        text = (source / file).read_text()
        assert old in text, f"{file} no longer has {old!r}"
        (source / file).write_text(text.replace(old, new, 1))
    for file, names in _RECORDS.items():
        text = (source / file).read_text()
        for name in names:
            text, count = re.subn(
                rf"^class {name}\(.*\n(?:(?: .*)?\n)*", _with_a_field, text, flags=re.M
            )
            assert count == 1, f"{file} no longer has {name}"
        (source / file).write_text(text)
    return folder


def next_format(folder: Path) -> Path:
    """As `next_release`, with a later format of the ledger's records."""
    with (next_release(folder) / "winnow/farm/storage/access/ledger.py").open("a") as source:
        source.write("RECORD_FORMAT += 1\n")
    return folder


def _with_a_field(record: re.Match[str]) -> str:
    return record[0] + _FIELD + "\n\n"
