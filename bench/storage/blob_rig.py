"""Real blob servers on this machine, with an empty ledger beside them. The tests use it too."""

import asyncio
import contextlib
import json
import os
import signal
import subprocess
import sys
from collections.abc import AsyncIterator, Iterator
from copy import deepcopy
from pathlib import Path

import aiohttp
import msgspec
from aiohttp import web

from winnow.farm.config import BucketConfig, StoreConfig
from winnow.farm.operate import configure
from winnow.farm.runtime.ports import claim_block
from winnow.farm.runtime.service import tls_context
from winnow.farm.storage.access.calls import Answer, Head, Reply
from winnow.farm.storage.blobs.client import StoredBlobs, connect_blobs
from winnow.farm.storage.blobs.remote import CallFailedError, RemoteStore, Stock, remote_stores

STORES = ("store1", "store2", "store3", "store4", "store5")


async def stocks_of(blobs: StoredBlobs) -> dict[str, Stock]:
    """How the stores are, of those that answer within a second."""

    async def ask(store: RemoteStore) -> dict[str, Stock]:
        with contextlib.suppress(CallFailedError, TimeoutError):
            async with asyncio.timeout(1):
                return {store.name: await store.stock()}
        return {}

    answers = await asyncio.gather(*map(ask, blobs._stores))
    return {name: stock for answer in answers for name, stock in answer.items()}


class BlobRig:
    def __init__(
        self,
        folder: Path,
        bucket: BucketConfig | None = None,
        tls: bool = False,
        reserve_bytes: int = 0,
        stores: int = len(STORES),
    ) -> None:
        self.folder = folder
        folder.mkdir(parents=True, exist_ok=True)
        hosts = [configure.LOOPBACK] * stores
        self.farm = configure.new_farm(hosts, first_port=claim_block(folder), tls=tls)
        self.farm.worker.access = self.farm.new_worker_access()
        self.farm.store.reserve_bytes = reserve_bytes
        if bucket:
            self.farm.use_bucket(bucket)
        self._servers: dict[str, subprocess.Popen[bytes]] = {}

    def client(self, worker: bool = False) -> contextlib.AbstractAsyncContextManager[StoredBlobs]:
        return connect_blobs((self.farm.worker if worker else self.farm.coordinator).access)

    @property
    def pids(self) -> list[int]:
        return [server.pid for server in self._servers.values()]

    def add_store(self) -> None:
        self.farm = deepcopy(self.farm)  # clients that are running keep the old list
        self.farm.add_stores([configure.LOOPBACK])

    async def start(self, *names: str) -> None:
        self.farm.save(self.folder / "config")
        for name in names:
            command = [sys.executable, "-m", "winnow.farm.storage.blobs", "--name", name]
            command += ["--config", str(self.folder / "config" / configure.STORE_FILE)]
            with (self.folder / f"{name}.log").open("ab") as log:
                self._servers[name] = subprocess.Popen(
                    [*command, "--dir", str(self.folder / name)], stderr=log
                )
        async with remote_stores(self.farm.coordinator.access) as stores, asyncio.timeout(60):
            stores.learn(stores.members)  # the other stores may not know of these yet
            while not set(names) <= set(await stocks_of(StoredBlobs(stores, 1))):
                await asyncio.sleep(0.05)

    def signal(self, number: int, *names: str) -> None:
        for name in names:
            self._servers[name].send_signal(number)

    def kill(self, *names: str) -> None:
        self.signal(signal.SIGKILL, *names)
        for name in names:
            self._servers.pop(name).wait()

    def close(self) -> None:
        self.kill(*self._servers)

    def copies(self, blob_id: str) -> dict[str, Path]:
        """By store."""
        found = self.folder.glob(f"store*/blobs/{blob_id[:2]}/{blob_id}.*[0-9]")
        return {path.parents[2].name: path for path in found}


@contextlib.asynccontextmanager
async def blob_servers(
    folder: Path, bucket: BucketConfig | None = None, tls: bool = False, stores: int = len(STORES)
) -> AsyncIterator[BlobRig]:
    with contextlib.closing(BlobRig(folder, bucket, tls, stores=stores)) as rig:
        async with _empty_ledger(rig.farm.store):
            await rig.start(*(store.name for store in rig.farm.store.access.stores))
            yield rig


@contextlib.asynccontextmanager
async def _empty_ledger(config: StoreConfig) -> AsyncIterator[None]:
    """A blob server lets no worker in until it has read which machines are revoked."""

    async def answer(_: web.Request) -> web.Response:
        return web.Response(body=msgspec.msgpack.encode(Reply(Head(), (Answer(),))))

    application = web.Application()
    application.router.add_post("/call", answer)
    runner = web.AppRunner(application, access_log=None, shutdown_timeout=0.1)
    await runner.setup()
    tls = tls_context(config.identity)
    try:
        for store in config.access.voters:
            await web.TCPSite(runner, store.host, store.ledger_port, ssl_context=tls).start()
        yield
    finally:
        await runner.cleanup()


class S3Server:
    """SeaweedFS, on one machine, with its S3 gateway."""

    READER = "reader"  # an access key that has the same secret, and may not write

    def __init__(self, folder: Path, host: str = "127.0.0.1") -> None:
        folder.mkdir(parents=True, exist_ok=True)
        self._host = host
        self._folder = folder
        self._first_port = claim_block(folder)
        self._process: subprocess.Popen[bytes] | None = None
        endpoint = f"http://{host}:{self._first_port}"
        self.bucket = BucketConfig("s3://winnow/farm", endpoint, "us-east-1", "winnow", "no-secret")

    async def start(self) -> None:
        keys = {"accessKey": self.bucket.access_key, "secretKey": self.bucket.secret_key}
        identity = {"name": "winnow", "credentials": [keys], "actions": ["Admin", "Read", "Write"]}
        its_keys = keys | {"accessKey": self.READER}
        reader = {"name": self.READER, "credentials": [its_keys], "actions": ["Read", "List"]}
        (self._folder / "s3.json").write_text(json.dumps({"identities": [identity, reader]}))
        command = [str(Path(sys.executable).with_name("weed")), "server", "-s3", "-dir=."]
        command += [f"-ip={self._host}", "-s3.config=s3.json", "-volume.max=100"]
        command += ["-master.volumeSizeLimitMB=1024", "-master.telemetry=false"]
        command += ["-s3.port.iceberg=0", "-s3.port.lance=0", *self._port_options()]
        with (self._folder / "log").open("ab") as log:
            self._process = subprocess.Popen(command, cwd=self._folder, stdout=log, stderr=log)
        filer = f"http://{self._host}:{self._first_port + 2}/buckets/winnow/ready"
        async with aiohttp.ClientSession() as http, asyncio.timeout(120):
            while True:
                with contextlib.suppress(aiohttp.ClientError):
                    (await http.get(self.bucket.endpoint)).release()
                    async with http.put(filer, data=bytes(4096)) as made:
                        if made.ok:
                            return
                await asyncio.sleep(0.2)

    def signal(self, number: int) -> None:
        assert self._process is not None
        self._process.send_signal(number)
        if number == signal.SIGSTOP:  # its other threads go on serving until one has got a core
            os.waitid(os.P_PID, self._process.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)

    def close(self) -> None:
        if self._process is not None:
            self._process.kill()
            self._process.wait()

    def _port_options(self) -> Iterator[str]:
        for index, part in enumerate(("s3", "filer", "master", "volume")):
            yield f"-{part}.port={self._first_port + 2 * index}"
            yield f"-{part}.port.grpc={self._first_port + 2 * index + 1}"
