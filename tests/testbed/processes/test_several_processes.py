"""Replicas of several processes, among them a real etcd cluster."""

import shutil
from pathlib import Path

import pytest

from tests.testbed.toys import RING, SETTLE, all_of, run
from winnow.fuzz.campaign import fuzz
from winnow.testbed.errors import StartError
from winnow.trace.events import Input, Message, Settle, StateChange, Trace
from winnow.trace.file import read_trace
from winnow.trace.targets.target import Target
from winnow.trace.targets.target_file import load_target

TOY = """
command = ["{python}", "{here}/toy.py", "{replica}", "{openflow_port}", "{peer_port}", "{peers}"]
[check]
invariants = ["crash"]
"""

ETCD = """
[lists]
cluster = "r{replica}=http://{raft_address}"

[[process]]
name = "etcd"
command = ["etcd", "--name", "r{replica}", "--data-dir", "{data_dir}",
           "--initial-cluster", "{cluster}",
           "--listen-peer-urls", "http://127.0.0.1:{raft_port}",
           "--initial-advertise-peer-urls", "http://{raft_address}",
           "--listen-client-urls", "http://127.0.0.1:{store_port}",
           "--advertise-client-urls", "http://{store_address}", "--pre-vote"]
ports = { raft = "opaque", store = "http2" }
ready = { log = "ready to serve client requests" }

[[process]]
name = "watcher"
needs = ["etcd"]
# etcd ends a watch once its member has had no leader for a while. Any other end is still a crash.
command = ["sh", "-c", '''while etcdctl --endpoints {store_address} watch --rev=1 news \\
                            2> {data_dir}/errors
                          grep "no leader" {data_dir}/errors
                          do sleep 0.2; done; exit 1''']
state = [{ name = "read", pattern = '^(?P<value>v\\d)$' }]
"""

# It counts its starts in its own folder, and takes a moment to get ready.
AGENT = """
[[process]]
name = "agent"
prepare = ["sh", "-c", "echo prepared > {data_dir}/starts"]
command = ["sh", "-c", '''echo started >> {data_dir}/starts; echo $$ > {state_dir}/pid; sleep 0.3
                          echo history $(cat {data_dir}/starts); exec sleep 3600''']
ready = { log = "history" }
state = [{ name = "history", pattern = "history (?P<history>.*)" }]
"""


def target_of(folder: Path, *tables: str, replicas: int = 1) -> Target:
    shutil.copy((Path(__file__).parents[1] / "toy.py"), folder)
    (folder / "target.toml").write_text("\n".join((f"replicas = {replicas}", TOY, *tables)))
    return load_target(folder)


def values(trace: Trace, replica: int = 0) -> list[str]:
    return [each.groups[0][1] for each in all_of(trace, StateChange) if each.replica == replica]


def of_agent(do: str) -> dict[str, object]:
    return {"do": f"controller-{do}", "replica": 0, "process": "agent"}


@pytest.mark.skipif(not shutil.which("etcdctl"), reason="etcd is not installed")
def test_etcd_forms_a_cluster_survives_its_faults_and_its_calls_are_labelled(
    tmp_path: Path,
) -> None:
    def put(value: str) -> dict[str, object]:
        script = f"until etcdctl --endpoints 127.0.0.1:{{store_port}} put news {value}; do :; done"
        return {"do": "run", "replica": 1, "command": ["sh", "-c", script]}

    member = {"replica": 2, "process": "etcd"}
    read_at_0 = {"state": "read", "replica": 0}
    trace = run(
        tmp_path,
        target_of(tmp_path, ETCD, replicas=3),
        {"do": "partition", "replica": 0},
        put("v1"),
        {"do": "heal", "replica": 0, "wait": 0.5},
        {"do": "controller-crash", **member, "after": read_at_0, "within": 30},
        {"do": "controller-start", **member},
        SETTLE,
        put("v2"),
        SETTLE | {"after": {"state": "read", "replica": 2}, "within": 30},
    )
    assert trace.summary.violation is None and not trace.summary.warnings
    assert [values(trace, replica)[-1] for replica in range(3)] == ["v2"] * 3
    healed_us = all_of(trace, Input)[2].time_us
    assert all(each.time_us > healed_us for each in all_of(trace, StateChange) if not each.replica)
    news = [each for each in all_of(trace, Message) if each.label and b"v2" in each.data]
    assert {(each.label, each.route and each.route.receiver) for each in news} == {
        ("DATA /etcdserverpb.Watch/Watch", "watcher")
    }


def test_a_process_restarts_alone_and_a_settle_waits_until_it_is_ready(tmp_path: Path) -> None:
    trace = run(tmp_path, target_of(tmp_path, AGENT), of_agent("crash"), of_agent("start"), SETTLE)
    assert values(trace) == ["prepared started", "prepared started started"]
    assert all_of(trace, StateChange)[-1].time_us < all_of(trace, Settle)[1].time_us
    assert all(each.time_us < all_of(trace, Input)[0].time_us for each in all_of(trace, Message))


def settle_lengths_s(trace: Trace) -> list[float]:
    return [(each.time_us - each.began_us) / 1e6 for each in all_of(trace, Settle)]


def test_a_settle_waits_only_once_for_a_process_that_does_not_get_ready_again(
    tmp_path: Path,
) -> None:
    """Its patience with a controller that is at work is 4 s here, and must not come on top."""
    only_once = AGENT.replace('log = "history"', "log = 'history prepared started$'")
    target = target_of(tmp_path, "startup = 3\ngrace = 1", only_once)
    trace = run(tmp_path, target, of_agent("crash"), of_agent("start"), SETTLE)
    assert "agent of replica 0 was not ready" in trace.summary.unjudged
    assert 3 <= settle_lengths_s(trace)[1] < 6


@pytest.mark.parametrize(("process", "is_awaited"), [("agent", False), ("controller", True)])
def test_no_takeover_is_awaited_after_a_partition_that_cuts_nothing(
    tmp_path: Path, process: str, is_awaited: bool
) -> None:
    """The agent talks to nobody. The toy's master never gives way, so a wait takes all of grace."""
    cut = {"do": "partition", "replica": "master", "process": process}
    trace = run(tmp_path, target_of(tmp_path, "grace = 3", AGENT, replicas=3), cut, SETTLE)
    assert (settle_lengths_s(trace)[1] >= 3) == is_awaited


@pytest.mark.parametrize("line", [of_agent("wipe"), {"do": "controller-wipe", "replica": 0}])
def test_a_wiped_process_is_prepared_again_and_remembers_nothing(
    tmp_path: Path, line: object
) -> None:
    assert values(run(tmp_path, target_of(tmp_path, AGENT), line)) == ["prepared started"] * 2


def test_the_exit_of_any_process_is_a_crash_that_names_it(tmp_path: Path) -> None:
    kill = {"do": "run", "replica": 0, "command": ["sh", "-c", "kill $(cat {state_dir}/pid)"]}
    violation = run(tmp_path, target_of(tmp_path, AGENT), kill).summary.violation
    assert violation and violation.witnesses[0].text.startswith("process agent of replica 0 exited")


@pytest.mark.parametrize(
    ("ready", "complaint"),
    [
        ('log = "serving"', "no line of its log has matched 'serving'"),
        ('port = "rpc"', "nothing listens on {rpc_port}"),
        ('command = ["sh", "-c", "echo no leader; exit 1"]', "exited with status 1: no leader"),
    ],
)
def test_a_process_that_never_gets_ready_is_shown_with_its_log(
    tmp_path: Path, ready: str, complaint: str
) -> None:
    agent = AGENT.replace('log = "history"', ready) + 'ports = { rpc = "json" }'
    with pytest.raises(StartError, match="process agent of replica 0 was not ready") as error:
        run(tmp_path, target_of(tmp_path, "startup = 2", agent))
    assert complaint in str(error.value) and "history prepared" in str(error.value)


def test_a_machine_that_is_no_replica_is_numbered_after_them(tmp_path: Path) -> None:
    target = target_of(tmp_path, "[machines]\nchassis = 2", AGENT + 'on = "chassis"')
    restart = [{"do": f"controller-{what}", "replica": 2} for what in ("crash", "start")]
    trace = run(tmp_path, target, *restart)
    assert [len(values(trace, machine)) for machine in range(3)] == [0, 1, 2]


def _with_a_store_elsewhere(folder: Path, needs: list[str]) -> Target:
    """Its invariant holds only while the store runs."""
    tables = f"""
    [[invariant]]
    name = "served"
    command = ["sh", "-c", "kill -0 $(cat {{here}}/pid)"]
    [machines]
    database = 1
    [[process]]
    name = "store"
    on = "database"
    command = ["sh", "-c", "echo $$ > {{here}}/pid; echo up; exec sleep 3600"]
    ready = {{ log = "up" }}
    [[process]]
    name = "client"
    command = ["sleep", "3600"]
    needs = {needs}
    """
    return target_of(folder, tables)


@pytest.mark.parametrize("needs", [[], ["store"]])
def test_replicas_are_excused_by_the_loss_of_a_machine_only_if_they_need_it(
    tmp_path: Path, needs: list[str]
) -> None:
    target = _with_a_store_elsewhere(tmp_path, needs)
    trace = run(tmp_path, target, {"do": "controller-crash", "replica": 1})
    assert (trace.summary.violation is None) == bool(needs)


def test_the_fuzzer_brings_a_needed_store_back_before_each_settle(tmp_path: Path) -> None:
    target, bursts = _with_a_store_elsewhere(tmp_path, ["store"]), iter([True] * 40)
    out = tmp_path / "fuzzed.trace"
    fuzz(target, RING, 1, 10**6, out, on_burst=lambda _: next(bursts, False))
    latest, crashes = "", 0
    for record in read_trace(out).records:
        if isinstance(record, Input) and record.line.replica == 1:
            latest, crashes = record.line.do, crashes + (record.line.do == "controller-crash")
        assert not (isinstance(record, Settle) and latest == "controller-crash")
    assert crashes
