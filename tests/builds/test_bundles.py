import io
import os
import shutil
import subprocess
import tarfile
import time
from contextlib import ExitStack
from pathlib import Path

import pytest
import trustme
import zstandard

from winnow.builds import archive, bundles
from winnow.builds.store import INSTALLS_VARIABLE
from winnow.trace import standalone
from winnow.trace.errors import BadInputError
from winnow.trace.hashing import blob_id
from winnow.trace.targets.target import Bundle
from winnow.trace.targets.target_file import load_target


@pytest.fixture(autouse=True)
def own_installs(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv(INSTALLS_VARIABLE, str(tmp_path / "installs"))


def _unpacked(folder: Path, content: bytes) -> Bundle:
    folder.mkdir(exist_ok=True)
    (folder / "program").write_bytes(content)
    bundle = bundles.pack_bundle(folder)
    bundles.unpack_bundle(bundle, bundles.archive_of(bundle))
    return bundle


def test_a_root_file_system_keeps_its_links_modes_and_times(tmp_path: Path) -> None:
    root = tmp_path / "root"
    (root / "bin").mkdir(parents=True)
    (root / "bin/busybox").write_bytes(b"program")
    (root / "bin/busybox").chmod(0o4755)
    os.utime(root / "bin/busybox", (1, 1234567890))
    (root / "bin/sh").hardlink_to(root / "bin/busybox")
    (root / "python").symlink_to("/usr/bin/python3")
    os.mkfifo(root / "pipe")
    bundle = _unpacked(root, b"")
    copy = bundles.unpacked_folder(bundle)
    assert (copy / "bin/sh").samefile(copy / "bin/busybox")
    assert (copy / "bin/sh").stat().st_mode & 0o7777 == 0o755
    assert (copy / "bin/sh").stat().st_mtime == 1234567890
    assert (copy / "python").readlink() == Path("/usr/bin/python3")
    assert bundles.pack_bundle(copy) == bundle


def _bundle_of(project: Path) -> Bundle:
    (project / "target.toml").write_text('bundle = "dist"\ncommand = ["{bundle}/start"]\n')
    bundle = load_target(project / "target.toml").bundle
    assert bundle
    return bundle


def test_an_absolute_link_within_a_bundle_leads_to_the_copy_and_not_to_a_later_build(
    tmp_path: Path,
) -> None:
    (dist := tmp_path / "project/dist").mkdir(parents=True)
    (tmp_path / "alias").symlink_to(dist)
    (dist / "program").write_text("old")
    (dist / "bin").mkdir()
    (dist / "bin/start").symlink_to(dist / "program")
    (dist / "home").symlink_to(tmp_path / "alias")
    bundle = _bundle_of(dist.parent)
    (dist / "program").write_text("new")
    bundles.unpack_bundle(bundle, bundles.archive_of(bundle))
    copy = bundles.unpacked_folder(bundle)
    assert {(copy / name).read_text() for name in ("bin/start", "home/program")} == {"old"}


@pytest.mark.parametrize("folder", [".", "tests/winnow"])
def test_a_link_to_the_rest_of_the_working_tree_is_refused(tmp_path: Path, folder: str) -> None:
    (dist := tmp_path / "tree" / folder / "dist").mkdir(parents=True)
    if folder != ".":
        (tmp_path / "tree/.git").mkdir()
    (program := tmp_path / "tree/program").touch()
    (dist / "start").symlink_to(program)
    with pytest.raises(BadInputError, match=r"start leads to .*program"):
        _bundle_of(dist.parent)


def test_a_relative_link_out_of_a_bundle_is_refused_unless_it_comes_back_in(tmp_path: Path) -> None:
    (dist := tmp_path / "project/dist").mkdir(parents=True)
    (dist / "program").write_text("own")
    (dist / "start").symlink_to("../dist/program")
    bundle = _bundle_of(dist.parent)
    bundles.unpack_bundle(bundle, bundles.archive_of(bundle))
    assert (bundles.unpacked_folder(bundle) / "start").read_text() == "own"
    (dist.parent / "acl").mkdir()
    (dist / "plugin").symlink_to("../acl")
    with pytest.raises(BadInputError, match=r"plugin leads to .*acl"):
        _bundle_of(dist.parent)


def test_a_link_to_the_system_or_within_a_root_file_system_is_kept(
    tmp_path: Path,
) -> None:
    (dist := tmp_path / "project/dist").mkdir(parents=True)
    program = tmp_path / "project/program"
    (dist / program.parent.relative_to("/")).mkdir(parents=True)
    for path in (program, dist / program.relative_to("/")):
        path.touch()
    links = {"start": program, "shell": Path("/bin/sh"), "unused": dist.parent / "nothing"}
    for name, destination in links.items():
        (dist / name).symlink_to(destination)
    bundle = _bundle_of(dist.parent)
    bundles.unpack_bundle(bundle, bundles.archive_of(bundle))
    assert {name: (bundles.unpacked_folder(bundle) / name).readlink() for name in links} == links


@pytest.mark.parametrize("log", ["out.log", "dist/out.log"])
def test_a_link_to_an_open_stream_is_kept_wherever_that_leads_just_now(
    tmp_path: Path, log: str
) -> None:
    (dist := tmp_path / "project/dist").mkdir(parents=True)
    with (dist.parent / log).open("w") as stream:
        (dist / "access.log").symlink_to(written := Path(f"/dev/fd/{stream.fileno()}"))
        bundle = _bundle_of(dist.parent)
    bundles.unpack_bundle(bundle, bundles.archive_of(bundle))
    assert (bundles.unpacked_folder(bundle) / "access.log").readlink() == written


@pytest.mark.parametrize(
    ("name", "text"),
    [
        ("__editable__.acme-1.pth", "PLACE\n"),
        ("own.pth", "PLACE/dist/lib\n"),
        ("acme.egg-link", "PLACE\n."),
        ("acme.dist-info/direct_url.json", '{"dir_info":{"editable": true},"url":"file://PLACE"}'),
    ],
)
def test_an_editable_install_of_the_working_tree_is_refused(
    tmp_path: Path, name: str, text: str
) -> None:
    project = tmp_path / "project"
    (file := project / "dist/lib/site-packages" / name).parent.mkdir(parents=True)
    file.write_text(text.replace("PLACE", str(project)))
    with pytest.raises(BadInputError, match="without --editable"):
        _bundle_of(project)
    copied = f'{{"dir_info": {{}}, "url": "file://{project}"}}'
    for harmless in (text.replace("PLACE", "/usr"), copied):
        file.write_text(harmless)
        _bundle_of(project)


def test_a_change_that_keeps_a_files_size_and_time_makes_another_bundle(tmp_path: Path) -> None:
    (tmp_path / "build").mkdir()
    ids = set()
    for content in (b"old", b"new"):
        time.sleep(0.02)
        (tmp_path / "build/program").write_bytes(content)
        os.utime(tmp_path / "build/program", (1, 1))
        ids.add(bundles.pack_bundle(tmp_path / "build").blob_id)
    assert len(ids) == 2


@pytest.mark.parametrize(
    "members",
    [
        [("../escaped", tarfile.REGTYPE, "")],
        [("{outside}/escaped", tarfile.REGTYPE, "")],
        [("link", tarfile.SYMTYPE, "{outside}"), ("link/escaped", tarfile.REGTYPE, "")],
        [("link", tarfile.SYMTYPE, "{outside}/escaped"), ("link", tarfile.REGTYPE, "")],
        [("link", tarfile.SYMTYPE, "{outside}"), ("link", tarfile.DIRTYPE, "")],
        [("link", tarfile.LNKTYPE, "{outside}/archive")],
        [("link", tarfile.SYMTYPE, "{outside}/archive"), ("hard", tarfile.LNKTYPE, "link")],
        [("link", tarfile.SYMTYPE, "{outside}"), ("hard", tarfile.LNKTYPE, "link/archive")],
        [("folder", tarfile.DIRTYPE, ""), ("folder/../../escaped", tarfile.REGTYPE, "")],
        [("loop", tarfile.SYMTYPE, "loop"), ("loop/file", tarfile.REGTYPE, "")],
        [("link", tarfile.SYMTYPE, "")],
        [("a" * 300, tarfile.REGTYPE, "")],
        [("device", tarfile.CHRTYPE, "")],
        [(f"file{number}", tarfile.REGTYPE, "") for number in range(1000)],
    ],
)
def test_a_hostile_archive_touches_nothing_outside_its_folder(
    members: list[tuple[str, bytes, str]], tmp_path: Path
) -> None:
    plain = io.BytesIO()
    with tarfile.open(fileobj=plain, mode="w") as tar:
        for name, kind, link in members:
            member = tarfile.TarInfo(name.format(outside=tmp_path))
            member.type, member.linkname = kind, link.format(outside=tmp_path)
            tar.addfile(member)
    (tmp_path / "archive").write_bytes(zstandard.compress(plain.getvalue()))
    with pytest.raises(BadInputError):
        archive.unpack(tmp_path / "archive", tmp_path / "unpacked", most_bytes=2**20)
    assert not (tmp_path / "escaped").exists()


def test_an_idle_bundle_makes_way_but_not_one_that_a_run_holds(tmp_path: Path) -> None:
    idle, held, fresh = (_unpacked(tmp_path / "build", name) for name in (b"1", b"22", b"333"))
    hold = ExitStack()
    hold.enter_context(bundles.hold(held))
    for bundle in (idle, held):
        os.utime(bundles.unpacked_folder(bundle), (1, 1))
    _unpacked(tmp_path / "build", b"4444")
    hold.close()
    assert [bundles.is_unpacked(each) for each in (idle, held, fresh)] == [False, True, True]
    assert bundles.archive_of(idle).exists()


def test_a_bundle_of_deeply_nested_folders_can_be_cleared_away(tmp_path: Path) -> None:
    (tmp_path / "old").mkdir()
    deep = bundles.unpacked_folder(_unpacked(tmp_path / "old", b"old"))
    subprocess.run(["mkdir", "-p", deep / ("d/" * 1500)], check=True)
    os.utime(deep, (1, 1))
    _unpacked(tmp_path / "new", b"new")
    assert not list(deep.parent.glob(f"{deep.name}.gone")) and not deep.exists()


def _with_a_damaged_archive(folder: Path) -> Bundle:
    bundle = _unpacked(folder, b"a build")
    damaged = bytearray(bundles.archive_of(bundle).read_bytes())
    damaged[20] ^= 1
    bundles.archive_of(bundle).write_bytes(damaged)
    return bundle


def test_a_damaged_archive_is_packed_again_from_its_folder(tmp_path: Path) -> None:
    bundle = _with_a_damaged_archive(tmp_path / "dist")
    assert bundles.pack_bundle(tmp_path / "dist") == bundle
    assert blob_id(bundles.archive_of(bundle)) == bundle.blob_id


def test_a_standalone_file_encloses_no_damaged_archive(tmp_path: Path) -> None:
    bundle = _with_a_damaged_archive(tmp_path / "dist")
    with pytest.raises(BadInputError, match="is damaged"):
        standalone.write_standalone(b"a trace", [bundle], tmp_path / "whole.trace")
    assert not (tmp_path / "whole.trace").exists()


def test_a_standalone_file_replaces_a_damaged_archive(tmp_path: Path) -> None:
    enclosed = bundles.archive_of(bundle := _unpacked(tmp_path / "dist", b"a build")).read_bytes()
    bundles.archive_of(bundle).write_bytes(b"damage")
    standalone.keep_enclosed_bundles(io.BytesIO(enclosed), [bundle])
    assert bundles.archive_of(bundle).read_bytes() == enclosed


def test_clearing_the_cache_loses_no_build(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))
    monkeypatch.setenv("XDG_DATA_HOME", str(tmp_path / "data"))
    monkeypatch.setenv(INSTALLS_VARIABLE, str(tmp_path / "cache/winnow/installs"))
    already_cached = _unpacked(tmp_path / "old", b"an old build")
    monkeypatch.delenv(INSTALLS_VARIABLE)
    new = _unpacked(tmp_path / "new", b"a new build")
    shutil.rmtree(tmp_path / "cache")
    for bundle in (already_cached, new):
        assert blob_id(bundles.require_archive(bundle)) == bundle.blob_id


@pytest.mark.parametrize(
    "keys",
    [
        'bundle = "."',
        'files = ["."]',
        'files = ["**/*", ".git/config"]\n[judge]\nfiles = ["."]',
        'prepare = ["cat", "{here}/.git/config", "{here}/settings"]',
    ],
)
def test_no_build_carries_the_git_of_its_checkout_or_of_a_nested_one(
    tmp_path: Path, keys: str
) -> None:
    (project := tmp_path / "project").mkdir()
    layout = """mkdir -p .git vendor/lib/.git submodule; echo kept > .gitignore
        echo token | tee .git/config vendor/lib/.git/config submodule/.git .git-credentials
        git init -q --separate-git-dir .repo apart; echo '#token' >> .repo/config
        git init -q --bare mirror; git -C mirror remote add origin https://token@example.org/a
        rm -rf .repo/hooks
        ln -s .git/config settings; ln -s vendor/lib/.git history"""
    subprocess.run(["sh", "-ec", layout], cwd=project, check=True)
    (project / "target.toml").write_text(f'command = ["cat", "{{here}}/.gitignore"]\n{keys}')
    target = load_target(project)
    carried = b"".join(each.content for each in target.files)
    for bundle in target.bundles:
        carried += zstandard.open(bundles.archive_of(bundle)).read()
    assert b"kept" in carried and b"token" not in carried
    assert {*target.judge_files} <= {each.path for each in target.files}


@pytest.mark.parametrize(
    ("name", "keys"),
    [
        (".env", 'files = ["."]'),
        (".env", 'prepare = ["cat", "{here}/.env"]'),
        ("deploy.pem", 'prepare = ["cat", "{here}/deploy.pem"]'),
    ],
)
def test_a_secret_goes_into_a_trace_only_if_files_names_it(
    tmp_path: Path, name: str, keys: str
) -> None:
    trustme.CA().private_key_pem.write_to_path(tmp_path / "deploy.pem")
    (tmp_path / ".env").write_text("PORT=6653\nAPI_TOKEN=4f2a\n")
    (tmp_path / "target.toml").write_text(f'command = ["true"]\n{keys}')
    with pytest.raises(BadInputError, match=f'"{name}" looks like a secret'):
        load_target(tmp_path)
    (tmp_path / "target.toml").write_text(f'command = ["true"]\nfiles = ["./{name}"]')
    assert [each.path for each in load_target(tmp_path).files] == [name]


def test_the_keys_of_a_tls_table_need_not_be_listed(tmp_path: Path) -> None:
    own = trustme.CA().issue_cert("node").private_key_and_cert_chain_pem
    own.write_to_path(tmp_path / "node.pem")
    table = '[openflow]\ntls = { cert = "{here}/node.pem", key = "{here}/node.pem" }'
    (tmp_path / "target.toml").write_text(f'command = ["cat", "{{here}}/node.pem"]\n{table}')
    assert [each.path for each in load_target(tmp_path).files] == ["node.pem"]


def test_a_bare_repository_that_is_no_clone_is_kept_as_the_programs_data(tmp_path: Path) -> None:
    subprocess.run(["git", "init", "-q", "--bare", tmp_path / "policies"], check=True)
    assert "HEAD" in {each.name for each in archive.members_of(tmp_path)}


def test_a_git_folder_is_refused_as_a_bundle(tmp_path: Path) -> None:
    (tmp_path / ".git").mkdir()
    (tmp_path / "dist").symlink_to(".git")
    with pytest.raises(BadInputError, match=r"no trace may carry \.git"):
        _bundle_of(tmp_path)
