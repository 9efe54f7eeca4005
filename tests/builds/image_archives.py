"""Makes container images for tests, by hand and with umoci."""

import gzip
import hashlib
import io
import json
import re
import shutil
import subprocess
import sys
import sysconfig
import tarfile
from collections.abc import Mapping
from pathlib import Path

from tests.testbed.toys import toy

PYTHON = Path(sys.executable).resolve()


def tar_of(files: Mapping[str, bytes | str]) -> bytes:
    """A text stands for a link: "-> PATH" for a symbolic one, and "= PATH" for a hard one."""
    with tarfile.open(fileobj=(stream := io.BytesIO()), mode="w") as tar:
        for name, content in files.items():
            member = tarfile.TarInfo(name)
            if isinstance(content, str):
                sign, member.linkname = content.split()
                member.type = tarfile.SYMTYPE if sign == "->" else tarfile.LNKTYPE
                tar.addfile(member)
            else:
                member.size = len(content)
                tar.addfile(member, io.BytesIO(content))
    return stream.getvalue()


def saved_image(*layers: Mapping[str, bytes | str], **settings: object) -> dict[str, bytes]:
    """The files of an archive as `docker save` writes it."""
    tars = {f"{number}/layer.tar": tar_of(layer) for number, layer in enumerate(layers)}
    digests = [f"sha256:{hashlib.sha256(each).hexdigest()}" for each in tars.values()]
    return {name: gzip.compress(each) for name, each in tars.items()} | {
        "config.json": json.dumps({"config": settings, "rootfs": {"diff_ids": digests}}).encode(),
        "manifest.json": json.dumps([{"Config": "config.json", "Layers": [*tars]}]).encode(),
    }


def make_toy_images(folder: Path) -> None:
    """Writes oci.tar and docker.tar, in which Python is the entry point, and /app has the toy."""
    root, library = folder / "root", Path(sysconfig.get_path("stdlib"))
    unneeded = ("site-packages", "test", "config-*", "idlelib", "ensurepip", "*.opt-?.pyc")
    shutil.copytree(library, f"{root}{library}", ignore=shutil.ignore_patterns(*unneeded))
    programs = [PYTHON, *library.glob("lib-dynload/*.so")]
    linked = subprocess.run(["ldd", *programs], capture_output=True, text=True).stdout
    for file in {str(PYTHON), *re.findall(r"(/\S+) \(0x", linked)}:
        Path(f"{root}{file}").parent.mkdir(parents=True, exist_ok=True)
        shutil.copy(file, f"{root}{file}")
    (root / "keys").mkdir(0o700)
    (root / "keys/private").touch(0o600)
    (folder / "app").mkdir()
    (folder / "app/toy.py").write_bytes(toy().files[0].content)
    (folder / "app/removed").touch()
    settings = f"--config.entrypoint {PYTHON} --config.workingdir /app --config.env WORD={{image}}"
    for command in (
        "umoci init --layout oci",
        "umoci new --image oci:toy",
        "umoci insert --rootless --image oci:toy root /",
        "umoci insert --rootless --image oci:toy app /app",
        "umoci insert --rootless --image oci:toy --whiteout /app/removed",
        f"umoci config --image oci:toy {settings} --config.env PYTHONHASHSEED=7",
        "umoci config --image oci:toy --config.volume /keys",
        "tar -C oci -cf oci.tar .",
        "skopeo --insecure-policy copy --quiet oci:oci:toy docker-archive:docker.tar:toy",
    ):
        subprocess.run(command.split(), cwd=folder, check=True)
