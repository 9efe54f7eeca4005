"""Every target that comes with Winnow is installed and fuzzed by a worker, in its sandbox."""

import asyncio
import math
import shutil
from pathlib import Path

import msgspec
import pytest

from tests.farm.storage.access.memory import MemoryStorage
from winnow.builds.bundles import archive_of
from winnow.farm.messages import Fuzz, Fuzzed, Outcome, Task
from winnow.farm.model.jobs import Campaign, CampaignPlan
from winnow.farm.worker.installer import Installer
from winnow.farm.worker.meter import Meter
from winnow.farm.worker.outbox import Outbox
from winnow.farm.worker.performer import SandboxedPerformer
from winnow.farm.worker.sandbox import choose_sandbox
from winnow.trace.targets.target_file import load_target
from winnow.trace.topologies.topology_file import load_topology

TARGETS = Path(__file__).parents[2] / "targets"
# For each folder: its target file, a topology that suits it, and a program that it needs.
SHIPPED = {
    "bird": ("target.toml", "ring:3", "/usr/sbin/bird"),
    "faucet": ("target.toml", "tree:3", "sh"),
    "frr": ("target.toml", "ring:3", "/usr/lib/frr/bgpd"),
    "gannet": ("target.toml", "fat-tree:6", "javac"),
    "gnmi": ("target.toml", "leaf-spine:4", "sh"),
    "heron": ("heron.toml", "ring:4", "sh"),
    "kestrel": ("target.toml", "leaf-spine:4", "sh"),
    "os-ken-switch": ("target.toml", "tree:3", "sh"),
    "osprey": ("target.toml", "leaf-spine:4", "etcd"),
    "ovn": ("target.toml", "none", "ovn-northd"),
    "ovs-testcontroller": ("target.toml", "tree:3", "ovs-testcontroller"),
    "p4runtime": ("target.toml", "leaf-spine:4", "sh"),
    "plover": ("target.toml", "leaf-spine:4", "redis-server"),
    "tern": ("target.toml", "leaf-spine:4", "go"),
}


async def _fuzz_on_a_worker(plan: CampaignPlan, folder: Path) -> Outcome:
    async def permit() -> float:
        return math.inf

    async def offer(campaign: str, trace: str) -> None:
        return None

    blobs, sandbox = MemoryStorage().blobs, choose_sandbox("auto", (), folder)
    outbox, installer = Outbox(folder / "outbox", blobs, offer), Installer(sandbox, blobs, True)
    worker = SandboxedPerformer(sandbox, installer, blobs, outbox, folder, "worker", Meter())
    for bundle in plan.target.bundles:
        await blobs.put(archive_of(bundle))
    campaign = Campaign(await blobs.put(msgspec.msgpack.encode(plan)), 1, 200)
    try:
        return await worker.perform(Task("task", "job", Fuzz(campaign), 240), permit)
    finally:
        await worker.close()


@pytest.mark.parametrize("name", sorted({path.parent.name for path in TARGETS.glob("*/*.toml")}))
def test_a_shipped_target_runs_cleanly_in_a_workers_sandbox(name: str, tmp_path: Path) -> None:
    file, topology, program = SHIPPED[name]
    if not shutil.which(program):
        pytest.skip(f"{program} is not installed")
    plan = CampaignPlan(load_target(TARGETS / name / file), load_topology(topology))
    outcome = asyncio.run(_fuzz_on_a_worker(plan, tmp_path))
    assert isinstance(outcome, Fuzzed), outcome
    assert outcome.events and not outcome.invariant and not outcome.unjudged
