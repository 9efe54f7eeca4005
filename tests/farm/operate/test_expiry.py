"""Certificates that have expired, or soon will, and their renewal on a running farm."""

import asyncio
import datetime
import re
import ssl
import subprocess
import time
from pathlib import Path

import httpx
import pytest

from bench.farm.rig import Rig, wait_until
from tests.farm.operate.test_operating import WINNOW, _trace
from winnow.farm.client import Client, RefusedError
from winnow.farm.operate import certificates, readiness
from winnow.farm.operate.configure import AUTHORITY_FILE, Farm, new_farm
from winnow.farm.operate.local import LocalFarm
from winnow.farm.runtime import expiry


def _winnow(*words: object, status: int | None = 0) -> str:
    done = subprocess.run([WINNOW, *map(str, words)], capture_output=True, text=True)
    assert status in (None, done.returncode), done.stdout + done.stderr
    return done.stdout + done.stderr


def _save_with_certificates_for(seconds: float, config: Farm, folder: Path) -> None:
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(certificates, "LASTS", datetime.timedelta(seconds=seconds))
        config.renew_certificates()
    config.save(folder)


def test_configure_warns_of_an_expiry_refuses_what_has_expired_and_renews(tmp_path: Path) -> None:
    config, add_a_worker = new_farm(tls=True), ("configure", "-o", tmp_path, "--workers", "w1")
    _save_with_certificates_for(3600, config, tmp_path)
    assert "the coordinators expires on" in _winnow(*add_a_worker)
    _save_with_certificates_for(-3600, config, tmp_path)
    assert "--renew-certificates" in _winnow(*add_a_worker, status=2)
    _winnow("configure", "-o", tmp_path, "--renew-certificates")
    assert "expire" not in _winnow(*add_a_worker)


def _restart_in_turn(rig: Rig, client: Client | None) -> None:
    """With a client, it saves a trace while each node is down."""
    nodes = rig.farm.nodes()
    for node in nodes:
        rig.farm.retire([node])
        if client is not None:
            client.submit(_trace(nodes.index(node)), minimize=False)
            asyncio.run(readiness.bring_up(rig.farm, nodes))
    asyncio.run(readiness.bring_up(rig.farm, nodes))


def _expiries_in_the_metrics(rig: Rig) -> dict[str, float]:
    config = rig.farm.config()
    text = httpx.get(
        f"{config.urls[-1]}/metrics",
        headers={"Authorization": f"Bearer {config.token('read')}"},
        verify=ssl.create_default_context(cafile=rig.farm.config_folder / AUTHORITY_FILE),
    ).text
    found = re.findall(r'winnow_certificate_expiry_seconds{node="(\w+)"} (\S+)', text)
    return {node: float(unix_s) for node, unix_s in found}


def test_a_farm_is_renewed_as_it_runs_and_after_an_expiry_and_keeps_its_tokens(
    tmp_path: Path,
) -> None:
    farm = LocalFarm(tmp_path)
    farm.create_if_new(True, 2)
    folder, renew = farm.config_folder, ("configure", "-o", farm.config_folder)
    _save_with_certificates_for(3600, farm.config(), folder)
    try:
        asyncio.run(readiness.bring_up(farm, farm.plan(0)))
        rig = Rig(farm)
        rig.client.make_token("alice", "submit", "a" * 40)
        alice = rig.new_client("a" * 40)
        warned = _winnow("stores", "--config", folder / "store.json", status=None)
        assert all(f"of {it} expires on" in warned for it in ("store6", "coordinator2"))
        wait_until(lambda: "store6" in _expiries_in_the_metrics(rig), 90)
        assert _expiries_in_the_metrics(rig)["store6"] < time.time() + 3600

        _winnow(*renew, "--renew-certificates")
        _restart_in_turn(rig, alice)
        assert "expire" not in _winnow("stores", "--dir", tmp_path, "--wait", 60)
        assert min(_expiries_in_the_metrics(rig).values()) > time.time() + expiry.WARN_BEFORE_S
        saved = alice.submit(_trace(100), minimize=False).trace

        _save_with_certificates_for(-1, farm.config(), folder)
        nodes = farm.nodes()
        farm.retire(nodes)
        farm.start(nodes)

        def says_why() -> bool:
            with pytest.raises(RefusedError) as refusal:
                rig.new_client().fetch(saved)
            said = _winnow("stores", "--dir", tmp_path, status=3)
            return "has expired" in str(refusal.value) and "store1 expired on" in said

        wait_until(says_why, 60)
        _winnow(*renew, "--renew-certificates")
        _restart_in_turn(rig, None)
        assert alice.fetch(saved) == _trace(100)
    finally:
        farm.stop()
