"""A farm that begins on one server, and grows to six. Loopback addresses stand for the machines."""

import json
import os
import shutil
import signal
import subprocess
import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from functools import partial
from pathlib import Path

import pytest
import trustme

from bench.farm.rig import wait_until
from bench.farm.standin import Planted, standin_trace
from tests.farm.operate.test_local import WINNOW, winnow
from tests.minimize.planted import Bug
from winnow.cli.connection import patiently
from winnow.farm.client import Client
from winnow.farm.config import BucketConfig
from winnow.farm.model.pools import JoinRequest
from winnow.farm.operate import growth
from winnow.farm.operate.configure import Farm, new_farm
from winnow.farm.operate.local import LocalFarm, Node, SharedAddress
from winnow.farm.operate.zones import what_one_loss_costs
from winnow.farm.runtime.ports import claim_block, require_to_be_reached
from winnow.farm.storage.access.calls import Report
from winnow.farm.storage.access.members import Members, save_members
from winnow.trace.errors import BadInputError

SERVER = "127.0.0.1"
PATIENCE_S = 300


class Machines:
    """The first server, and the others. Each of those is a folder with the files that it got."""

    def __init__(self, folder: Path, stack: ExitStack) -> None:
        self.server = LocalFarm(folder / "server")
        self.port = claim_block(folder, stack)
        self._folder = folder
        self._stack = stack
        stack.callback(lambda: self.server.stop() if self.server.exists else None)

    def up(self) -> dict[str, str]:
        where = ("--dir", self.server.folder, "--host", SERVER, "--port", self.port)
        return winnow("up", *where, "--workers", 0, "--detach")

    def start(self, node: Node, folder: str = "") -> LocalFarm:
        machine = LocalFarm(self._folder / (folder or node.name))
        machine.config_folder.mkdir(parents=True)
        shutil.copy(self.server.config_folder / f"{node.role}.json", machine.config_folder)
        self._stack.callback(machine.stop)
        machine.start([node])
        return machine

    def begin_to_move(self, store: str, host: str) -> subprocess.Popen[str]:
        """Returns once the command has said what to run on the new machine."""
        command = [WINNOW, "grow", store, host, "--dir", str(self.server.folder), "--json"]
        mover = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
        self._stack.enter_context(mover)
        self._stack.callback(mover.kill)
        assert any(f"--name {store}" in line for line in mover.stderr or ())
        return mover

    def client(self, token: str = "") -> Client:
        config, authority = self.server.config(), self.server.config_folder / "authority.pem"
        return Client(config.urls, token or config.token("admin"), str(authority))


@pytest.fixture
def machines(tmp_path: Path) -> Iterator[Machines]:
    with ExitStack() as stack:
        yield Machines(tmp_path, stack)


def _trace() -> bytes:
    return standin_trace(Planted(Bug(1, (frozenset([0]),)), 1.0), "look", "run", os.urandom(999))


def test_a_farm_on_one_server_grows_under_load_and_outlives_that_server(machines: Machines) -> None:
    up, is_over = machines.up(), threading.Event()
    assert up["url"].startswith("https://") and "does NOT survive" in up["risk"]
    client = machines.client()
    saved = [(client.submit(trace), trace) for trace in (_trace() for _ in range(20))]

    def keep_submitting() -> None:
        while not is_over.wait(0.5):
            saved.append((client.submit(trace := _trace()), trace))

    with ThreadPoolExecutor() as pool:
        load = pool.submit(keep_submitting)
        try:
            interrupted = machines.begin_to_move("store2", "127.0.0.2")
            interrupted.kill()
            machines.up()
            assert all(node.alive for node in machines.server.nodes()), "the old store stays"
            risks, trusts = [], []
            for number in range(2, 7):
                mover = machines.begin_to_move(f"store{number}", f"127.0.0.{number}")
                assert machines.server.folder_of(f"store{number}").exists()
                machines.start(Node(f"store{number}", "store"))
                told, complaints = mover.communicate(timeout=PATIENCE_S)
                assert mover.returncode == 0, complaints
                assert not machines.server.folder_of(f"store{number}").exists()
                risks.append(bool(json.loads(told)["risk"]))
                trusts.append(machines.server.config().coordinator.trust_one_machine)
        finally:
            is_over.set()
        load.result()
    assert risks == trusts == [True, True, True, False, False]
    assert "until 3 machines have workers" in machines.client().workers().shortage
    access = machines.client(up["join_token"]).join(JoinRequest("w1", False, "", "w1"))
    assert [store.host for store in access.stores] == [f"127.0.0.{it}" for it in range(1, 7)]

    winnow("configure", "-o", machines.server.config_folder, "--add-coordinators", "127.0.0.2")
    machines.start(Node("coordinator4", "coordinator"))
    machines.up()
    names = [node.name for node in machines.server.nodes()]
    assert names == ["store1", "coordinator1", "coordinator2", "coordinator3"]
    assert winnow("stores", "--dir", machines.server.folder, "--wait", PATIENCE_S)["whole"]

    for node in machines.server.nodes():
        node.signal(signal.SIGKILL)
    client = machines.client()
    for receipt, trace in saved:
        assert patiently(partial(client.fetch, receipt.trace), PATIENCE_S) == trace
        assert (
            patiently(partial(client.status, str(receipt.job)), PATIENCE_S).trace == receipt.trace
        )


def test_a_move_goes_on_past_a_dead_machine_and_does_not_call_that_erased(
    machines: Machines,
) -> None:
    machines.up()
    machines.begin_to_move("store2", "127.0.0.2").kill()
    first = machines.start(Node("store2", "store"), "first")
    old_log = machines.server.log_of("store2")
    wait_until(lambda: "another machine has its place" in old_log.read_text(), PATIENCE_S)
    first.stop()

    mover = machines.begin_to_move("store2", "127.0.0.3")
    machines.start(Node("store2", "store"))
    told, complaints = mover.communicate(timeout=PATIENCE_S)
    assert mover.returncode == 0, complaints
    assert not machines.server.folder_of("store2").exists()
    assert not machines.server.config().store.access.sole
    assert "--erased store2" in json.loads(told)["remarks"][-1]


def test_only_a_disk_that_was_found_and_emptied_counts_as_erased(tmp_path: Path) -> None:
    (farm := LocalFarm(tmp_path / "farm")).create_if_new()
    access, folder = farm.config().store.access, farm.folder_of("store2")
    store = access.stores[1]
    (note := growth._note_of(farm, store)).parent.mkdir()
    note.write_text(store.issued_identity)
    folder.mkdir(parents=True)
    assert not growth._erase(farm, store), "its disk is not mounted"

    (disk := tmp_path / "disk").mkdir()
    folder.symlink_to(disk)
    save_members(folder, access.farm_id, Members.of(access))
    with pytest.raises(BadInputError, match="remove the link"):
        growth._erase(farm, store)
    shutil.rmtree(disk)
    folder.unlink()
    assert growth._erase(farm, store)


def test_a_kept_copy_of_the_configuration_knows_its_server(
    machines: Machines, tmp_path: Path
) -> None:
    machines.server.create_if_new(address=SharedAddress(SERVER, port=machines.port))
    kept = LocalFarm(tmp_path / "kept")
    shutil.copytree(machines.server.config_folder, kept.config_folder)
    assert kept.host == SERVER

    (kept.config_folder / "host").unlink()  # as in a copy that the last release made
    kept.complete_the_config("127.0.0.9")
    assert not kept.host
    kept.complete_the_config(SERVER)
    assert kept.host == SERVER


def test_up_brings_back_a_farm_that_has_the_operators_own_certificate(
    machines: Machines, tmp_path: Path
) -> None:
    machines.server.create_if_new(address=SharedAddress(SERVER, port=machines.port))
    own = trustme.CA().issue_cert("farm.example.com")
    own.private_key_and_cert_chain_pem.write_to_path(tmp_path / "own.pem")
    winnow("configure", "-o", machines.server.config_folder, "--certificate", tmp_path / "own.pem")
    assert machines.up()["url"].startswith("https://")


def test_a_machine_joins_with_the_token_that_up_has_printed(machines: Machines) -> None:
    up = machines.up()
    authority = machines.server.config_folder / "authority.pem"
    env = os.environ | {"WINNOW_URL": up["url"], "WINNOW_CA_FILE": str(authority)}
    command = [WINNOW, "worker", "--join", up["join_token"], "--ephemeral"]
    with subprocess.Popen(command, env=env) as worker:
        try:
            wait_until(lambda: machines.client().farm().workers == 1, PATIENCE_S)
        finally:
            worker.terminate()
    assert not machines.server.config().worker.may_install


def test_a_farm_says_which_of_its_data_the_loss_of_its_server_would_cost() -> None:
    farm = new_farm(["server"] * 6)
    assert "its traces, jobs and bugs then go back" in what_one_loss_costs(farm.store.access, {})
    farm.use_bucket(BucketConfig("s3://traces"))
    assert "stay in the bucket" in what_one_loss_costs(farm.store.access, {})
    assert not what_one_loss_costs(new_farm([*"abcdef"]).store.access, {})


def _reports_of(farm: Farm, *unwhole: str) -> dict[str, Report]:
    members = Members.of(farm.store.access)
    return {
        it.name: Report(it.name, "serving", "", 0, is_whole=it.name not in unwhole, members=members)
        for it in members.stores
    }


def _move(farm: Farm, *numbers: int) -> None:
    for number in numbers:
        farm.replace_store(f"store{number}", f"host{number}")
        farm.note_erased(f"store{number}")


def test_stores_that_hold_only_blobs_count_towards_what_a_server_takes_with_it() -> None:
    farm = new_farm(["server"] * 6)
    farm.add_stores(["server"])
    _move(farm, 2, 3, 4, 5)
    assert "store1, store6, store7" in what_one_loss_costs(farm.store.access, _reports_of(farm))
    _move(farm, 7)
    assert not what_one_loss_costs(farm.store.access, _reports_of(farm))


def test_a_move_counts_only_once_the_new_machine_has_the_copies() -> None:
    farm = new_farm(["server"] * 6)
    _move(farm, 2, 3, 4)
    before = _reports_of(farm)
    farm.replace_store("store5", "host5")
    assert "3 of the voting stores" in what_one_loss_costs(farm.store.access, before)
    assert "until store5" in what_one_loss_costs(farm.store.access, _reports_of(farm, "store5"))
    assert not what_one_loss_costs(farm.store.access, _reports_of(farm))


def test_a_name_that_leads_only_to_loopback_is_refused(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr("socket.getaddrinfo", lambda *_: [(0, 0, 0, "", ("127.0.1.1", 0))])
    with pytest.raises(BadInputError, match="add --listen"):
        require_to_be_reached("server", None)
    require_to_be_reached("server", "0.0.0.0")


@pytest.mark.parametrize(
    ("words", "advice"),
    [
        (["up", "--host", "127.0.0.9"], "another address"),
        (["up", "--port", "9000"], "need --host"),
        (["grow", "store2", SERVER], "is this machine"),
        (["grow", "store9", "127.0.0.2"], "names no one store"),
    ],
)
def test_a_slip_changes_nothing(machines: Machines, words: list[str], advice: str) -> None:
    machines.server.create_if_new(address=SharedAddress(SERVER, port=machines.port))
    before = machines.server.config()
    assert advice in winnow(*words, "--dir", machines.server.folder, status=2)["error"]
    assert machines.server.config() == before and not machines.server.nodes()


def test_no_store_is_moved_while_its_file_names_this_machines_address(machines: Machines) -> None:
    machines.server.create_if_new(address=SharedAddress(SERVER, SERVER, machines.port))
    before, words = machines.server.config(), ("grow", "store2", "127.0.0.2")
    assert "0.0.0.0" in winnow(*words, "--dir", machines.server.folder, status=2)["error"]
    assert machines.server.config() == before


def test_a_farm_that_is_not_shared_cannot_grow(machines: Machines) -> None:
    machines.server.create_if_new()
    words = ("grow", "store2", "127.0.0.2", "--dir", machines.server.folder)
    assert "winnow up --host" in winnow(*words, status=2)["error"]
